package oncesigv1

// The features that a stream's first batch may list.
const (
	FeatureTries     = "tries"
	FeatureStored    = "stored"
	FeatureCancel    = "cancel"
	FeatureApprovals = "approvals"
)

// The outcomes of Cancel.
const (
	OutcomeSigned      = "signed"
	OutcomeNeverSigned = "never_signed"
	OutcomeUnknown     = "outcome_unknown"
	OutcomeWithdrawn   = "withdrawn" // of a job at a gateway
)

// Concludes reports whether a batch says what became of earlier tries.
func (b *CallBatch) Concludes() bool {
	return len(b.Taken)+len(b.Abandoned)+len(b.HandOvers) > 0
}

package oncesigv1

// The features that a stream's first batch may list.
const (
	FeatureStored    = "stored"
	FeatureCancel    = "cancel"
	FeatureApprovals = "approvals"
)

// The outcomes of Cancel, and of listed jobs.
const (
	OutcomeSigned      = "signed"
	OutcomeNeverSigned = "never_signed"
	OutcomeUnknown     = "outcome_unknown"
	OutcomeWithdrawn   = "withdrawn" // of a job at a gateway
	OutcomeDenied      = "denied"    // only in a listing, of a job that the client may not see
	OutcomeDamaged     = "damaged"   // only in a listing, of a job that the store cannot read
)

// OverRateLimit begins the message of a `retry` that a client's rate limit causes. gRPC has no other sign of that.
const OverRateLimit = "this client is over its limit"

package status

// The alarms about keys.
const (
	LabelClash      AlarmKind = "label_clash"      // a label has two confirmed keys
	HandoverStalled AlarmKind = "handover_stalled" // a successor has long been given none of the keys that it awaits
	TranscriptsLost AlarmKind = "transcripts_lost" // a party has lost key transcripts, and no other has given them back
)

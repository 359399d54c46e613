package status

// The alarms about keys.
const (
	LabelClash      AlarmKind = "label_clash"      // a label has two confirmed keys
	HandoverStalled AlarmKind = "handover_stalled" // a successor has long been given none of the keys that it awaits
	TranscriptsLost AlarmKind = "transcripts_lost" // a party has lost key transcripts, and no other has given them back

	KeysDiskLow     AlarmKind = "keys_disk_low"     // more keys would take the disk space that signing needs
	KeysMemoryLow   AlarmKind = "keys_memory_low"   // a party's keys take most or all of the memory that it has for them
	StaleFirstStart AlarmKind = "stale_first_start" // a party that has keys started with the mark of a new epoch
)

// KeyObstacles is what keeps a party of the cell that makes keys from making one.
type KeyObstacles struct {
	// Refuses is why it would take no part. Every party must.
	Refuses string `json:"refuses,omitempty"`
	// Unsure is why it could not tell that a label is free, or confirm its key. It is enough that t parties can.
	Unsure string `json:"unsure,omitempty"`
}

package status

// The alarms about a party's own storage.
const (
	ShortRetention AlarmKind = "short_retention" // the room could not hold the retention at this rate, or lacks peers' signatures
	RoomLow        AlarmKind = "room_low"        // it will soon refuse new work
	ExportOverdue  AlarmKind = "export_overdue"  // records that no audit export has fill a quarter of the room, or half of their quota
	StorageFull    AlarmKind = "storage_full"    // a party refuses new work, or that of its largest clients
	StorageDamaged AlarmKind = "storage_damaged" // stored results or journal records were changed
)

// Storage is the state of a party's journal and results. Room is what the disk and the quotas allow.
type Storage struct {
	// RetentionSeconds is the target, or as much of it as the room would hold at the present rate.
	RetentionSeconds        float64 `json:"retention_seconds"`
	RetentionTargetSeconds  float64 `json:"retention_target_seconds"`
	MessageRetentionSeconds float64 `json:"message_retention_seconds"` // the same for lookups, of all but large messages

	// CopyingFrom is the peers that may have signatures which the party has lost, or missed while it was down.
	CopyingFrom []int  `json:"copying_from,omitempty"`
	CopiedTotal uint64 `json:"copied_total"` // signatures, since the party started
	// UncopyableSeconds is how much longer it keeps signatures in an older format, which no peer can copy.
	UncopyableSeconds float64 `json:"uncopyable_seconds,omitempty"`

	FreeBytes           int64 `json:"free_bytes"`
	ResultsBytes        int64 `json:"results_bytes"`
	ResultsRoomBytes    int64 `json:"results_room_bytes"`
	JournalBytes        int64 `json:"journal_bytes"`
	JournalRoomBytes    int64 `json:"journal_room_bytes"` // unexported records raise an alarm at half of it
	UnexportedBytes     int64 `json:"unexported_bytes"`
	UnexportedLostBytes int64 `json:"unexported_lost_bytes"` // deleted by its quota since the party started
}

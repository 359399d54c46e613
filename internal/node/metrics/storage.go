package metrics

import "keelway.example/oncesig/internal/protocol/status"

func (s scrape) storage(st status.Storage) {
	s.gauge("retention_seconds", "As much of the retention as the room would hold at the present rate.", st.RetentionSeconds)
	s.gauge("retention_target_seconds", "The configured retention.", st.RetentionTargetSeconds)
	s.gauge("message_retention_seconds", "How far back messages are kept, but for large ones.", st.MessageRetentionSeconds)
	s.gauge("copying_from_parties", "Peers whose signatures it has yet to copy. No disk may be replaced unless this is 0.", float64(len(st.CopyingFrom)))
	s.counter("signatures_copied", "Signatures that it lacked, and has copied from its peers.", st.CopiedTotal)
	s.gauge("disk_free_bytes", "Free space where the journal or the results are, whichever has less.", float64(st.FreeBytes))
	s.gauge("results_bytes", "Size of the stored results.", float64(st.ResultsBytes))
	s.gauge("results_room_bytes", "What the disk and the quota allow for results.", float64(st.ResultsRoomBytes))
	s.gauge("journal_bytes", "Size of the journal.", float64(st.JournalBytes))
	s.gauge("journal_room_bytes", "Twice the size at which records that no audit export has raise an alarm.", float64(st.JournalRoomBytes))
	s.gauge("journal_unexported_bytes", "Size of the records that no audit export has.", float64(st.UnexportedBytes))
	s.counter("journal_lost_bytes", "Records that journal_quota deleted before any audit export had them.", uint64(st.UnexportedLostBytes))
}

package party

// limitBacklog gives the records that wait for a slow disk the memory that the keys leave (rule 33).
func (p *Party) limitBacklog() {
	t := &p.cfg.Tuning
	backlog := t.BacklogMemory - min(p.keys.Memory()+p.freezes.Memory(), t.BacklogForKeys)
	p.journal.LimitBacklog(backlog / 4)
	p.results.LimitBacklog(backlog - backlog/4)
}

package backup

import "cmp"

// Difference counts the transcripts in which a backup and a party differ.
type Difference struct {
	// Lacking is those that the party has or has had, and of which the backup has no sound copy.
	Lacking int
	// Behind is those that the party has confirmed, and that the backup lacks or calls unconfirmed.
	Behind int
	// Beyond is the backup's sound ones that the party lacks, and whose keys a client may know.
	Beyond int
	// FreezesLacking and FreezesBeyond count the targets whose latest freeze or thaw only the party has, and only the backup.
	FreezesLacking, FreezesBeyond int
}

// Compare sets a backup against a party's data directory.
func (r *Report) Compare(h Holding) (d Difference, _ error) {
	err := r.join(h, func(w *row, own *owned) error {
		if own != nil && !w.has(unstated, unconfirmed, confirmed) {
			d.Lacking++
		}
		switch told := w.has(unstated, confirmed); {
		case told && (own == nil || own.lost):
			d.Beyond++
		case !told && own != nil && own.standing >= confirmed:
			d.Behind++
		}
		return nil
	})
	if h.frozen != nil {
		d.FreezesLacking, d.FreezesBeyond = h.frozen.Beyond(&r.frozen.Table), r.frozen.Beyond(&h.frozen.Table)
	}
	return d, cmp.Or(err, h.frozenErr)
}

// FreezesBeyond counts the targets whose latest freeze or thaw another backup lacks.
func (r *Report) FreezesBeyond(other *Report) int { return r.frozen.Beyond(&other.frozen.Table) }

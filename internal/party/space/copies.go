package space

import (
	"crypto/sha256"
	"slices"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
)

// Copy is a file that was written whole, and whose owner still has what it should hold.
type Copy struct {
	Name string
	Sum  [sha256.Size]byte
	// Mend is a step that has it written again. It reports false if a later write had already begun.
	Mend func() bool
}

// nextCopies lists those that this look is to read.
func (k *Keeper) nextCopies() []*Copy {
	if k.Copies == nil || k.watch.looks%looksPerProbe != 0 {
		return nil
	}
	return k.Copies()
}

// changed is a job. A file that the disk cannot read just now counts as intact.
func changed(d host.Disk, copies []*Copy) []*Copy {
	return slices.DeleteFunc(copies, func(c *Copy) bool {
		text, err := d.Read(c.Name)
		return pages.Failure(err) != nil || sha256.Sum256(text) == c.Sum
	})
}

func (k *Keeper) mend(copies []*Copy) {
	for _, c := range copies {
		if c.Mend() {
			k.Report(c.Name)
		}
	}
}

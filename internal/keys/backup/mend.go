package backup

import (
	"context"
	"encoding/binary"
	"fmt"
	"io/fs"
	"slices"
)

// An export reads every file. It checks the signatures in a pack again only if its size, time or hash
// has changed since the same party found it sound.

// look returns a mark of how a pack looks from outside. It comes before the pack is read, so that it covers no later change.
func (e *export) look(f *file) (m mark) {
	if !f.packed {
		return m
	}
	info, err := fs.Stat(e.in.backup, f.path())
	if err != nil {
		return m
	}
	outside := binary.BigEndian.AppendUint64(nil, uint64(info.Size()))
	outside = binary.BigEndian.AppendUint64(outside, uint64(info.ModTime().UnixNano()))
	outside = binary.BigEndian.AppendUint32(outside, uint32(info.Mode()))
	return e.in.operator.mark("backup pack", f.id[:], outside)
}

// acceptAs is accept, and records how the pack looked if it was sound. Damage takes away every party's mark.
func (e *export) acceptAs(f *file, found finding, look mark) {
	e.accept(f, found)
	switch party := int(e.in.operator.Secret.Number); {
	case !f.packed:
	case len(found.problems) > 0:
		f.marks = nil
	default:
		f.marks = append(f.marks, make([]mark, max(0, party-len(f.marks)))...)
		f.marks[party-1] = look
	}
}

// unchanged reports whether a pack looks as it did when the party found it sound.
func (e *export) unchanged(f *file) bool {
	look := e.look(f)
	return look != mark{} && slices.Contains(f.marks, look)
}

// mendAll checks the files that the backup has or lists, and writes again those that the party can.
func (e *export) mendAll(ctx context.Context) error {
	return e.eachFile(ctx, "checking files", workers(), func(f *file) error {
		if !f.packed {
			return e.mendAlone(f)
		}
		if e.pristine(f) && e.presumeSound(f) {
			return nil
		}
		return e.mendPack(f)
	})
}

// pristine reads a pack that the party has found sound, and reports whether it has the same bytes as then.
func (e *export) pristine(f *file) bool {
	if e.in.operator.Thorough || !e.unchanged(f) {
		return false
	}
	p := e.in.operator.readPack(e.in.backup, f.fileName)
	return p.packErr == nil && p.intact(p.data)
}

// presumeSound takes a pack's contents at their word. It leaves one that ends a handover to be read.
func (e *export) presumeSound(f *file) bool {
	x, err := e.in.operator.readContents(e.in.backup, f.fileName)
	if err != nil || slices.ContainsFunc(x.entries, func(one entry) bool { return one.keys == 0 }) {
		return false
	}
	if !e.to.shared(f.path()) || !e.to.shared(f.contentsPath()) {
		return false
	}
	e.accept(f, finding{entries: x.entries, sound: slices.Repeat([]bool{true}, len(x.entries))})
	return true
}

func (e *export) mendAlone(f *file) error {
	found, _ := e.read(f, false, nil)
	if len(found.problems) == 0 {
		e.to.share(f.path())
		e.accept(f, found)
		return nil
	}
	x, err := e.in.fetch(f.id)
	if err != nil {
		found.problems[0] = fmt.Errorf("%w; and on the party's disk: %w", found.problems[0], err)
		e.accept(f, found)
		return nil
	}
	return e.writeAlone(f, x)
}

// mendPack replaces a pack only with the whole of it, so that no export can put less in the place of more.
func (e *export) mendPack(f *file) error {
	f.listedBy = max(f.listedBy, 1) // it is about to be, so it needs both files
	look := e.look(f)
	found, _ := e.read(f, false, nil)
	if len(found.problems) == 0 {
		e.to.share(f.path())
		e.to.share(f.contentsPath())
	} else if x, body, fetched := e.rebuild(f, found); x != nil {
		return e.writePack(f, x, body, fetched)
	}
	e.acceptAs(f, found, look)
	return nil
}

// rebuild makes a pack's body from its sound transcripts and the party's. It returns nil if those are not enough.
func (e *export) rebuild(f *file, found finding) (_ *contents, body []byte, fetched int) {
	p := e.in.operator.readPack(e.in.backup, f.fileName)
	if p.contents == nil || len(p.entries) != len(found.sound) {
		return nil, nil, 0
	}
	records := p.open(p.data, func(i int) bool { return found.sound[i] })
	for i, one := range p.entries {
		if records[i] != nil {
			continue
		}
		x, err := e.in.fetch(one.id)
		if err != nil {
			return nil, nil, 0
		}
		records[i] = x.record
		fetched++
	}
	body = p.seal(records)
	if !p.intact(body) {
		return nil, nil, 0
	}
	return p.contents, body, fetched
}

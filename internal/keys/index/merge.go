package index

import (
	"fmt"
	"slices"
	"syscall"

	"keelway.example/oncesig/internal/host"
)

// fanIn is how many segments of one size are merged. Each row is written again whenever the index grows by that factor.
const fanIn = 4

// Bytes is the size of the files.
func (set Set) Bytes() (bytes int64) {
	for _, s := range set {
		bytes += s.Size
	}
	return bytes
}

// Ripe returns the newest segments, if they should be merged into one of at most so many bytes.
func (set Set) Ripe(limit int64) Set {
	for i, s := range set {
		if bytes := set[i:].Bytes(); bytes <= limit && len(set[i:]) >= fanIn && bytes > (fanIn-1)*s.Size {
			return set[i:]
		}
	}
	return nil
}

// Merge makes one segment of several, a little at a time.
type Merge struct {
	Of Set

	writer  *writer
	scanner *Scanner
}

// Step does a few milliseconds of work, and returns the segment once it is durable. An error ends the merge.
func (m *Merge) Step(disk host.Disk) (*Segment, error) {
	if m.writer == nil {
		if err := m.begin(disk); err != nil {
			return nil, err
		}
	}
	var err error
	for err == nil && !m.writer.due() {
		key, value := m.scanner.Row()
		if key == nil {
			m.scanner.Close()
			merged, err := m.writer.finish()
			return merged, unwritten(err)
		}
		m.writer.add(key, value)
		err = m.scanner.Next()
	}
	if err == nil {
		err = unwritten(m.writer.write(false))
	}
	if err != nil {
		m.scanner.Close()
		return nil, m.writer.abandon(err)
	}
	return nil, nil
}

func (m *Merge) begin(disk host.Disk) error {
	d := m.Of[0].dir
	volume, err := disk.Volume(d.Path)
	if err != nil {
		return unwritten(err)
	}
	if volume.Free < 2*m.Of.Bytes() { // it only saves time, so it must not take the room that signing needs
		return fmt.Errorf("%s: %w", d.Path, syscall.ENOSPC)
	}
	inputs := []byte("merge")
	rows := 0
	for _, s := range m.Of {
		inputs = append(inputs, s.Name[:]...)
		rows += s.Rows
	}
	m.scanner = m.Of.Scan()
	if err := m.scanner.Seek(nil); err != nil {
		return err
	}
	m.writer, err = d.create(disk, d.name(inputs), rows)
	return unwritten(err)
}

// Apply returns a set with the merge's result in place of its segments.
func (m *Merge) Apply(set Set, merged *Segment) Set {
	first := slices.Index(set, m.Of[0])
	return slices.Concat(set[:first], Set{merged}, set[first+len(m.Of):])
}

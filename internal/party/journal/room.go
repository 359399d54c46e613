package journal

import (
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/host"
)

// MarkName is the file in which an export leaves its Mark.
const MarkName = Dir + "/exported"

// SpareName is a block that the party keeps for the mark, so that an export can free a volume that has no other.
const SpareName = MarkName + "-spare"

// Mark is the place in the journal of the last group that was exported. It is
// not sealed: whoever can change it can as well delete the journal.
type Mark struct {
	Segment uint64
	Offset  int64
}

const markFormat = "oncesig exported v1 %d %d\n"

// Text is the content of the mark's file.
func (m Mark) Text() []byte { return fmt.Appendf(nil, markFormat, m.Segment, m.Offset) }

// ParseMark reads Text. Anything else means that nothing was exported.
func ParseMark(text []byte) (m Mark) {
	if _, err := fmt.Sscanf(string(text), markFormat, &m.Segment, &m.Offset); err != nil || m.Offset < 0 {
		return Mark{}
	}
	return m
}

// Unexported is how much of the segments, oldest first, lies from the mark on.
func (m Mark) Unexported(segments []Segment) (bytes int64) {
	m = m.within(segments)
	for i := len(segments) - 1; i >= 0 && segments[i].Number >= m.Segment; i-- {
		bytes += m.unexported(segments[i])
	}
	return bytes
}

// within disowns a mark past the end, which an earlier journal left.
func (m Mark) within(segments []Segment) Mark {
	if len(segments) == 0 || m.Segment > segments[len(segments)-1].Number {
		return Mark{}
	}
	return m
}

func (m Mark) unexported(s Segment) int64 {
	switch {
	case s.Number < m.Segment:
		return 0
	case s.Number == m.Segment:
		return max(s.Size-m.Offset, 0)
	}
	return s.Size
}

// Room is what the disk has for the journal.
type Room struct {
	// Records that were exported go once the journal is past Spare. Others go only past its quota.
	// A file is a small part of Whole.
	Spare, Whole int64
	Exported     Mark
}

// files is the segments as far as they are durable, and the room that they have.
type files struct {
	older      []Segment // oldest first
	current    Segment
	tipSegment uint64 // holds the last group
	firstOwn   uint64 // the first segment of this run

	quota                   int64
	room                    Room
	roomChanged             bool
	bytes, unexported, lost int64
	undeleted               []Segment
	deleting                bool
}

// adopt takes some segments for those of earlier runs, and goes on in another. No group may be under way.
func (j *Journal) adopt(older []Segment, current Segment) {
	j.older = older
	j.current = current
	j.chain.segment = current
	j.chain.file = current.File(j.box)
	j.firstOwn = current.Number
	j.bytes = current.Size
	for _, s := range older {
		j.bytes += s.Size
	}
}

// grown notes the segment in which a group has become durable.
func (j *Journal) grown(s Segment) {
	if s.Number != j.current.Number {
		j.older = append(j.older, j.current)
		j.current = Segment{}
	}
	j.bytes += s.Size - j.current.Size
	j.unexported += s.Size - j.current.Size
	j.current = s
	j.tipSegment = s.Number
}

// SetRoom has the journal keep within r, as well as its quota.
func (j *Journal) SetRoom(r Room) {
	j.room, j.roomChanged = Room{min(r.Spare, j.quota), min(r.Whole, j.quota), r.Exported}, true
	j.trim()
}

// Bytes is the journal's size on disk.
func (j *Journal) Bytes() int64 { return j.bytes }

// Unexported is the size of what no export has, by the mark of the last SetRoom, and
// of what its quota has had this run delete although no export had it.
func (j *Journal) Unexported() (kept, lost int64) { return j.unexported, j.lost }

// trim gives up the oldest segments until the rest fit, but never the end of the
// chain. They are deleted in a job of their own, so that no claim waits for it.
func (j *Journal) trim() {
	n := 0
	mark := j.room.Exported.within([]Segment{j.current})
	for ; n < len(j.older) && j.older[n].Number < j.tipSegment && j.move == nil; n++ {
		s := j.older[n]
		if j.bytes <= j.quota && (j.bytes <= j.room.Spare || s.Number >= mark.Segment) {
			break
		}
		j.bytes -= s.Size
		j.lost += mark.unexported(s)
		j.unexported -= mark.unexported(s)
	}
	j.undeleted = append(j.undeleted, j.older[:n]...)
	j.older = j.older[n:]
	if j.roomChanged {
		j.unexported = mark.Unexported(append(j.older, j.current))
		j.roomChanged = false
	}
	if len(j.undeleted) > 0 && !j.deleting {
		j.delete()
	}
}

// delete removes the files that trim has given up. Those that it cannot are tried again after a pause.
func (j *Journal) delete() {
	excess, disk := j.undeleted, j.disk
	j.undeleted, j.deleting = nil, true
	j.host.Work(host.IO, func() {
		excess = slices.DeleteFunc(excess, func(s Segment) bool { return disk.Remove(s.Name()) == nil })
	}, func() {
		if j.undeleted = append(excess, j.undeleted...); len(excess) == 0 {
			j.deleting = false
			j.trim()
			return
		}
		j.host.After(repairInterval, j.delete)
	})
}

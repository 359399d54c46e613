package store

import "time"

// No disk makes the peak's random reads in time, so a party that starts reads its index through, into the kernel's cache.
const (
	warmBytes = 4 << 20 // in one job
	// warmFor bounds the wait for an index that is too large for its disk, and so most likely for that cache too.
	warmFor = time.Minute
)

// Cold reports whether the store is still reading its index through. It serves meanwhile, though more slowly.
func (st *Store) Cold() bool { return st.cold }

func (st *Store) warm() {
	x, release := st.pin()
	left, offset, until := x.Set, int64(0), st.host.Now()+warmFor
	buffer := make([]byte, min(warmBytes, left.Bytes()))
	var step func()
	step = func() {
		if st.cold = len(left) > 0 && st.host.Now() < until && !st.broken; !st.cold {
			release()
			return
		}
		s := left[0]
		part := buffer[:min(int64(len(buffer)), s.Size-offset)]
		st.UseDisk(func() {
			_ = st.Files.disk.ReadAt(st.Files.index.File(s.Name), part, offset) // the scrub finds damage
		}, func() {
			if offset += int64(len(part)); offset == s.Size {
				left, offset = left[1:], 0
			}
			step()
		})
	}
	step()
}

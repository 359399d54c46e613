package space

import (
	"time"

	"keelway.example/oncesig/internal/host"
)

// hungAfter is how long a disk may leave a job unfinished.
const hungAfter = 10 * time.Second

// Jobs is a host that knows how long its disk work has been out. It counts the
// Keeper's turns, and so not the time for which the whole process was paused.
type Jobs struct {
	host.Host
	turn int
	out  map[int]int // by the turn in which they began
}

// Watch wraps the host of those whose disk a Keeper looks after.
func Watch(h host.Host) *Jobs { return &Jobs{Host: h, out: map[int]int{}} }

// Work implements host.Host.
func (j *Jobs) Work(class host.Class, job, done func()) {
	if class != host.IO {
		j.Host.Work(class, job, done)
		return
	}
	begun := j.turn
	j.out[begun]++
	j.Host.Work(class, job, func() {
		if j.out[begun]--; j.out[begun] == 0 {
			delete(j.out, begun)
		}
		done()
	})
}

func (j *Jobs) longest() time.Duration {
	oldest := j.turn
	for begun := range j.out {
		oldest = min(oldest, begun)
	}
	return time.Duration(j.turn-oldest) * period
}

package process

import (
	"math"
	"sync"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/console"
)

// maxIO bounds the threads that a stalled disk can tie up.
const maxIO = 64

// startOrder is the order in which waiting jobs get workers.
var startOrder = [...]host.Class{host.Brief, host.Sign, host.IO, host.Refill, host.Background}

type job struct {
	class     host.Class
	run, done func()
	due       time.Duration // when its step ended
}

// queue is the jobs of one class, oldest first.
type queue struct {
	waiting        []job
	running, limit int
}

// jobs is guarded by the process's mutex.
type jobs struct {
	queues [len(startOrder)]queue
	cores  int // for all classes but IO together
	// idle is a stack, so that the worker woken is the one with the warmest cache.
	idle    []*worker
	workers sync.WaitGroup
	// lodger stands for the loop, which runs a brief job itself.
	lodger    worker
	onSign    func(int)
	signTakes time.Duration // about the longest of the recent Sign jobs
}

// worker is a goroutine that outlives its jobs, because curve arithmetic needs
// a stack that would otherwise be grown afresh each time.
type worker struct {
	job    job
	next   *worker // among those to be woken
	signal chan struct{}
}

// SetCores bounds the jobs that compute at once. It is for before the first step.
func (p *Process) SetCores(cores int) {
	p.mu.Lock() // the loop runs already
	defer p.mu.Unlock()
	j := &p.jobs
	j.cores = cores
	j.queues[host.Sign].limit, j.queues[host.Brief].limit = cores, cores
	j.queues[host.Refill].limit = max(1, cores/2)
	j.queues[host.Background].limit = max(1, cores/4)
	j.queues[host.IO].limit = maxIO
}

// OnSignJobs has f told how many Sign jobs run or wait, whenever one is added. It is for before the first step, and f must not block.
func (p *Process) OnSignJobs(f func(int)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.jobs.onSign = f
}

// Work implements host.Host.
func (p *Process) Work(class host.Class, run, done func()) {
	p.asked = append(p.asked, job{class: class, run: run, done: done})
}

// Brace implements host.Host.
func (p *Process) Brace() {
	if p.jobs.onSign != nil {
		p.jobs.onSign(math.MaxInt32)
	}
}

// queueJobs lets a step's jobs start, now that it has ended.
func (p *Process) queueJobs(now time.Duration) {
	for _, j := range p.asked {
		q := &p.jobs.queues[j.class]
		j.due = now
		q.waiting = append(q.waiting, j)
		if j.class == host.Sign && p.jobs.onSign != nil {
			p.jobs.onSign(q.running + len(q.waiting))
		}
	}
	clear(p.asked)
	p.asked = p.asked[:0]
}

// take removes the most urgent job that may start now.
func (j *jobs) take() (job, bool) {
	for _, class := range startOrder {
		q := &j.queues[class]
		if !j.mayStart(class) {
			continue
		}
		first := q.waiting[0]
		q.waiting[0] = job{}
		if len(q.waiting) == 1 {
			q.waiting = q.waiting[:0] // keeps the array for the usual case of one job at a time
		} else {
			q.waiting = q.waiting[1:]
		}
		q.running++
		return first, true
	}
	return job{}, false
}

func (j *jobs) mayStart(class host.Class) bool {
	q, sign, refill := &j.queues[class], &j.queues[host.Sign], &j.queues[host.Refill]
	free := j.cores - sign.running - j.queues[host.Brief].running - refill.running - j.queues[host.Background].running
	switch {
	case len(q.waiting) == 0 || q.running == q.limit:
		return false
	case class == host.IO:
		return true
	case class <= host.Brief && len(refill.waiting) > 0 && refill.running == 0:
		return free > 1 // or an overload would keep refill off every core, and drain the pool
	case class == host.Background && len(sign.waiting) > 0:
		return false
	}
	return free > 0
}

// assignJobs gives a worker to every job that may start, and lists those workers.
func (p *Process) assignJobs() (first *worker) {
	j := &p.jobs
	for link := &first; ; {
		next, ok := j.take()
		if !ok {
			return first
		}
		var w *worker
		if last := len(j.idle) - 1; last >= 0 {
			w, j.idle = j.idle[last], j.idle[:last]
		} else {
			w = &worker{signal: make(chan struct{}, 1)}
			j.workers.Go(func() { p.work(w) })
		}
		w.job, w.next = next, nil
		*link, link = w, &w.next
	}
}

// wakeWorkers starts every job that may start, and unlocks the mutex.
func (p *Process) wakeWorkers() {
	w := p.assignJobs()
	p.mu.Unlock()
	for w != nil {
		next := w.next
		w.signal <- struct{}{}
		w = next
	}
}

func (p *Process) work(w *worker) {
	defer console.EndOnPanic()
	for range w.signal {
		adoptSlack()
		p.runJob(w)
		p.takeTurn(w)
	}
}

// runJob runs a worker's job, asks for its step, and locks the mutex.
func (p *Process) runJob(w *worker) {
	j, began := w.job, p.Clock()
	j.run()
	now := p.Clock()
	p.mu.Lock()
	p.jobs.queues[j.class].running--
	if p.strain.worked(j, began, now); j.class == host.Sign {
		p.jobs.signTakes = max(now-began, p.jobs.signTakes-p.jobs.signTakes/8)
	}
	if w.job = (job{}); j.done != nil {
		p.waiting = append(p.waiting, step{run: j.done, due: now})
	}
}

// rest puts a worker first in line, so that its next job needs no wake-up.
func (p *Process) rest(w *worker) {
	if p.stopped {
		close(w.signal)
	} else {
		p.jobs.idle = append(p.jobs.idle, w)
	}
}

func (j *jobs) stop() {
	for _, w := range j.idle {
		close(w.signal)
	}
	j.idle = nil
	for i := range j.queues {
		j.queues[i].waiting = nil
	}
}

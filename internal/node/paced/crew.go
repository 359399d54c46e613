package paced

import (
	"sync"
	"time"

	"keelway.example/oncesig/internal/host/console"
)

const (
	// A queue that has not been emptied for hireAfter gets one more worker, up to maxWorkers.
	hireAfter  = time.Millisecond
	maxWorkers = 16
	// maxIdle goroutines are kept, since a new one spends a tenth of a call's cost on growing its stack.
	maxIdle = 256
)

// Crew runs short tasks in order, on as few goroutines as keep up. Its zero value is ready.
type Crew struct {
	mu      sync.Mutex
	queue   []func()
	next    int // in queue
	working int
	hired   time.Time
	idle    []chan func() // the last has the warmest stack
	held    bool          // no worker is hired
	closed  bool
}

// Add queues a task, which must not wait for anything.
func (c *Crew) Add(task func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue = append(c.queue, task)
	c.staff()
}

// Go starts a task that may wait.
func (c *Crew) Go(task func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.start(task)
}

// Close ends the idle goroutines. Tasks still run.
func (c *Crew) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, tasks := range c.idle {
		close(tasks)
	}
	c.idle, c.closed = nil, true
}

// hold lets tasks gather until it is called again. Workers that have begun go on.
func (c *Crew) hold(held bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = held
	if len(c.queue) > 0 {
		c.staff()
	}
}

func (c *Crew) staff() {
	if c.held {
		return
	}
	if c.working == 0 || c.working < maxWorkers && time.Since(c.hired) > hireAfter {
		c.working, c.hired = c.working+1, time.Now()
		c.start(c.work)
	}
}

func (c *Crew) start(task func()) {
	if last := len(c.idle) - 1; last >= 0 {
		c.idle[last] <- task
		c.idle = c.idle[:last]
		return
	}
	go func() {
		defer console.EndOnPanic()
		for tasks := make(chan func(), 1); task != nil; task = c.rest(tasks) {
			task()
		}
	}()
}

// rest returns a goroutine's next task, or nil if it is to end.
func (c *Crew) rest(tasks chan func()) func() {
	c.mu.Lock()
	if c.closed || len(c.idle) == maxIdle {
		c.mu.Unlock()
		return nil
	}
	c.idle = append(c.idle, tasks)
	c.mu.Unlock()
	return <-tasks
}

func (c *Crew) work() {
	for task := c.take(); task != nil; task = c.take() {
		task()
	}
}

// take returns nil, and lets the worker go, if the queue is empty.
func (c *Crew) take() func() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.queue) == 0 {
		c.working--
		return nil
	}
	task := c.queue[c.next]
	if c.next++; 2*c.next >= len(c.queue) {
		left := copy(c.queue, c.queue[c.next:])
		clear(c.queue[left:])
		c.queue, c.next = c.queue[:left], 0
	}
	if len(c.queue) > 0 {
		c.staff()
	}
	return task
}

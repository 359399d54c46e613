package main

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// patience bounds every wait. It is long enough for a busy machine, so that running out means a hang.
const patience = 30 * time.Second

// process is a node as dev.json describes it, and its present run.
type process struct {
	PID     int      `json:"pid"`
	URL     string   `json:"url"`
	Admin   string   `json:"admin"`
	DataDir string   `json:"data_dir"`
	Log     string   `json:"log"`
	Argv    []string `json:"argv"`

	running *os.Process // nil while it is meant to be down
	since   time.Duration
	drained bool
}

func (p *process) config() string { return p.Argv[slices.Index(p.Argv, "--config")+1] }

// withConfig is the node's command, for another configuration file.
func (p *process) withConfig(path string) []string {
	argv := slices.Clone(p.Argv)
	argv[slices.Index(argv, "--config")+1] = path
	return argv
}

func (p *process) spawn(argv []string) {
	log := must(os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer log.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	check(cmd.Start())
	p.running = cmd.Process
	go cmd.Wait() //nolint:errcheck // only reaps; an early end is seen by gone
}

func (p *process) gone() bool { return p.running.Signal(syscall.Signal(0)) != nil }

// cluster is a dev cluster, and the hostile host that it runs on.
type cluster struct {
	Token        string     `json:"token"`
	Manifest     string     `json:"manifest"`
	Client       string     `json:"client"`
	Parties      []*process `json:"parties"`
	Coordinators []*process `json:"coordinators"`

	options
	tls     *tls.Config // for a remote cluster
	rec     *recorder
	dev     *process
	clones  []*process
	network *network // nil unless links are to fail
	pruning sync.WaitGroup
	cells   []*cell
	trails  [parties + 1]trail
}

func (c *cluster) open() {
	dir := filepath.Join(c.dir, "dev")
	c.dev = &process{Log: filepath.Join(c.dir, "dev.log")}
	if c.hasCells() {
		c.rec.Cells = coordinators
	}
	c.dev.spawn([]string{c.binary, "dev", "--dir", dir, "--port", strconv.Itoa(c.port), "--keys", strconv.Itoa(c.keys),
		"--pool", strconv.Itoa(c.pool), "--coordinators", strconv.Itoa(coordinators), "--cells", strconv.Itoa(c.rec.Cells)})
	var text []byte
	await(func() bool {
		text, _ = os.ReadFile(filepath.Join(dir, "dev.json")) // absent until the cluster signs
		return text != nil || c.dev.gone()
	})
	if text == nil {
		check(fmt.Errorf("the cluster did not start: %s", must(os.ReadFile(c.dev.Log))))
	}
	check(json.Unmarshal(text, c))
	for _, p := range slices.Concat(c.Parties, c.Coordinators) {
		p.running = must(os.FindProcess(p.PID))
	}
	c.findCells()
	if slices.Contains(c.decks, "network") || slices.Contains(c.decks, "custody") {
		c.network = listen(c)
	}
	c.reconfigure()
}

func (c *cluster) close() {
	for _, p := range slices.Concat(c.Parties, c.Coordinators, c.clones) {
		c.end(p, syscall.SIGKILL)
	}
	if c.dev != nil {
		c.end(c.dev, syscall.SIGTERM)
	}
	if c.network != nil {
		c.network.close()
	}
}

// all lists the coordinators.
func (c *cluster) all() []node { return coordinatorsOf(len(c.Coordinators)) }

// nearby lists the coordinators at the clients' site.
func (c *cluster) nearby() []node {
	if len(c.near) == 0 {
		return c.all()
	}
	return c.near
}

// nth goes round a list.
func nth(nodes []node, i int) node { return nodes[i%len(nodes)] }

func (c *cluster) process(n node) *process {
	if n.isParty() {
		return c.Parties[n-1]
	}
	return c.Coordinators[n-parties-1]
}

func (c *cluster) processes(nodes []node) (all []*process) {
	for _, n := range nodes {
		all = append(all, c.process(n))
	}
	return all
}

func send(to []*process, signal syscall.Signal) {
	for _, p := range to {
		_ = p.running.Signal(signal) // a death is recorded by end
	}
}

// end signals a process and waits until it has gone.
func (c *cluster) end(p *process, signal syscall.Signal) {
	if p.running == nil {
		return
	}
	if p.running.Signal(signal) != nil {
		c.rec.edit(func(r *record) { r.Deaths = append(r.Deaths, "it ended by itself; see "+p.Log) })
	}
	if !await(p.gone) {
		c.rec.edit(func(r *record) { r.Deaths = append(r.Deaths, fmt.Sprintf("it ignored %v; see %s", signal, p.Log)) })
		_ = p.running.Kill() // it may have gone just now
	}
	p.running = nil
}

func (c *cluster) note(f fault) { c.rec.edit(func(r *record) { r.Faults = append(r.Faults, f) }) }

// stop ends the nodes at one moment.
func (c *cluster) stop(signal syscall.Signal, nodes ...node) {
	each(nodes, func(n node) {
		c.process(n).since, c.process(n).drained = c.rec.now(), signal == syscall.SIGTERM
		c.end(c.process(n), signal)
	})
}

func (c *cluster) kill(nodes ...node) { c.stop(syscall.SIGKILL, nodes...) }

func (c *cluster) start(nodes ...node) {
	for _, n := range nodes {
		c.startAs(n, c.process(n).Argv)
	}
}

func (c *cluster) startAs(n node, argv []string) {
	p := c.process(n)
	p.spawn(argv)
	c.note(fault{Kind: killed, Node: n, Time: span{p.since, c.rec.now()}, Drained: p.drained})
}

// frozen runs during while the nodes are paused.
func (c *cluster) frozen(nodes []node, during func()) {
	from := c.rec.now()
	send(c.processes(nodes), syscall.SIGSTOP)
	during()
	send(c.processes(nodes), syscall.SIGCONT)
	for _, n := range nodes {
		c.note(fault{Kind: paused, Node: n, Time: span{from, c.rec.now()}})
	}
}

// operate runs an operator's command, and records how it went.
func (c *cluster) operate(args ...string) {
	done := command{Line: fmt.Sprint(args, " at ", c.rec.now())}
	if out, err := exec.Command(c.binary, args...).CombinedOutput(); err != nil {
		done.Failure = fmt.Sprintf("%v: %s", err, out)
	}
	c.rec.edit(func(r *record) { r.Commands = append(r.Commands, done) })
}

// page reads from a node's admin listener. It is empty if there is no answer.
func (p *process) page(path string) []byte {
	response, err := (&http.Client{Timeout: patience}).Get(p.Admin + path)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // a part is no use to any caller, and no harm
	return text
}

// await reports whether the condition came true in time.
func await(condition func() bool) bool {
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

package dev

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/trust/policy"
)

const (
	startWait = 2 * time.Minute
	stopWait  = 5 * time.Second
)

// Options are those of `oncesig dev`.
type Options struct {
	Dir, Binary string
	Plan        Plan
	Approver    bool // see [Layout.Guard]
	// MakeKeys runs once every node is ready, and returns the cluster's keys.
	MakeKeys func(context.Context, *client.Client) ([]client.Key, error)
	Out      io.Writer
}

// File is dev.json.
type File struct {
	Token        string       `json:"token"`
	Curve        client.Curve `json:"curve"`
	Manifest     string       `json:"manifest"`
	Client       string       `json:"client"`
	ClientID     string       `json:"client_id"`
	Coordinators []Entry      `json:"coordinators"`
	Parties      []Entry      `json:"parties"`
}

// Entry is one node in dev.json.
type Entry struct {
	Name    string   `json:"name"`
	PID     int      `json:"pid"`
	URL     string   `json:"url,omitempty"`
	DataDir string   `json:"data_dir,omitempty"`
	Admin   string   `json:"admin"`
	Log     string   `json:"log"`
	Argv    []string `json:"argv"`
}

// Run starts a cluster, and stops it when ctx ends.
func Run(ctx context.Context, o Options) error {
	if err := os.MkdirAll(o.Dir, 0o700); err != nil {
		return err
	}
	lock, err := disk.Lock(o.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	path := filepath.Join(o.Dir, "dev.json")
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	layout, err := Write(o.Dir, o.Plan)
	if err != nil {
		return err
	}
	if err := layout.checkJobs(ctx); err != nil {
		return err
	}
	if err := layout.grant(o.Approver); err != nil {
		return err
	}

	r := &run{Options: o, layout: layout, deaths: make(chan *Process, len(layout.Nodes()))}
	defer r.stop()
	if err := r.start(ctx); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if err := disk.WriteFile(path, r.describe()); err != nil {
		return err
	}
	defer os.Remove(path)
	fmt.Fprintf(o.Out, "Ready at %s. The token and each node's command are in %s. Ctrl-C stops the cluster.\n",
		layout.Coordinators[0].URL(), path)
	for {
		select {
		case p := <-r.deaths:
			fmt.Fprintf(o.Out, "%s ended (%v) and stays down; its log is %s\n", p.Name, p.State(), p.Log)
		case <-ctx.Done():
			return nil
		}
	}
}

// grant makes the client an owner of every group, unless somebody has changed the policies.
func (l *Layout) grant(approver bool) (err error) {
	if !slices.ContainsFunc(l.Cluster.Policies, func(s *policy.Signed) bool { return s.Version() > 1 }) {
		err = l.Amend(func(r *policy.Rules) { r.Clients[0].Own = []string{policy.AnyGroup} })
	}
	if approver && err == nil {
		return l.Guard()
	}
	return err
}

type run struct {
	Options
	layout    *Layout
	processes []*Process
	deaths    chan *Process
}

func (r *run) start(ctx context.Context) error {
	m := r.layout.Cluster.Manifest
	fmt.Fprintf(r.Out, "Starting %d parties (%d-of-%d, %v) and %d coordinators in %s\n",
		len(r.layout.Parties), m.Threshold, len(m.Parties), m.Binding, len(r.layout.Coordinators), r.layout.Dir)
	for _, n := range r.layout.Nodes() {
		p, err := n.Start(r.Binary)
		if err != nil {
			return err
		}
		r.processes = append(r.processes, p)
		go func() {
			<-p.Exited()
			r.deaths <- p
		}()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	prepared := make(chan error, 1)
	go func() { prepared <- r.prepare(ctx) }()
	select {
	case err := <-prepared:
		return err
	case p := <-r.deaths:
		return fmt.Errorf("%s ended while starting (%v). %s ends with:\n%s", p.Name, p.State(), p.Log, p.LogTail(3))
	}
}

// prepare makes the keys, and has every coordinator sign with one.
func (r *run) prepare(ctx context.Context) error {
	if err := AwaitReady(ctx, startWait, r.layout.Nodes()...); err != nil {
		return err
	}
	c, err := r.layout.Connect(startWait, r.layout.Coordinators...)
	if err != nil {
		return err
	}
	defer c.Close()
	keys, err := r.MakeKeys(ctx, c)
	if err != nil || len(keys) == 0 {
		return err
	}
	for _, n := range r.layout.Coordinators {
		if err := r.probe(ctx, n, keys[len(keys)-1].ID); err != nil {
			return fmt.Errorf("%s cannot sign: %w", n.Name, err)
		}
	}
	return nil
}

func (r *run) probe(ctx context.Context, n *Node, key client.KeyID) error {
	c, err := r.layout.Connect(startWait, n)
	if err != nil {
		return err
	}
	defer c.Close()
	id, err := c.NewRequestID(ctx, "")
	if err == nil {
		_, err = c.Sign(ctx, id, key, []byte("oncesig dev is ready"))
	}
	if errors.Is(err, client.ErrDenied) { // the key is frozen or needs an approver, and the parties are up to say so
		return nil
	}
	return err
}

// Curve is that of the cluster's keys.
func (l *Layout) Curve() client.Curve { return client.Curve(l.Cluster.Manifest.Binding.Curve()) }

// Connect returns a client of the given coordinators, which keeps trying for timeout.
func (l *Layout) Connect(timeout time.Duration, coordinators ...*Node) (*client.Client, error) {
	cfg := client.Config{Access: client.Access{Token: l.Token, Curve: l.Curve()}, Timeout: timeout}
	for _, n := range coordinators {
		cfg.Coordinators = append(cfg.Coordinators, n.URL())
	}
	return client.New(cfg)
}

// AwaitReady waits until each node has said that it is ready.
func AwaitReady(ctx context.Context, patience time.Duration, nodes ...*Node) error {
	deadline := time.Now().Add(patience)
	for _, n := range nodes {
		ready := oncall.Admin(n.Admin).CoordinatorReady
		if n.Peer.IsParty() {
			ready = oncall.Admin(n.Admin).PartyReady
		}
		for {
			err := ready(ctx)
			if err == nil {
				break
			}
			if ctx.Err() != nil || time.Now().After(deadline) {
				return fmt.Errorf("%s is not ready (see %s): %w", n.Name, n.Log, err)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	return nil
}

func (r *run) describe() []byte {
	file := File{Token: r.layout.Token, Curve: r.layout.Curve(), Manifest: r.layout.ManifestPath(), Client: r.layout.ClientPath()}
	file.ClientID = r.layout.Cluster.Client.ID().String()
	for _, p := range r.processes {
		e := Entry{Name: p.Name, PID: p.PID(), DataDir: p.DataDir, Admin: "http://" + p.Admin, Log: p.Log, Argv: p.Argv(r.Binary)}
		if p.Peer.IsParty() {
			file.Parties = append(file.Parties, e)
		} else {
			e.URL = p.URL()
			file.Coordinators = append(file.Coordinators, e)
		}
	}
	text, _ := json.MarshalIndent(file, "", "  ") // strings and numbers cannot fail
	return append(text, '\n')
}

// stop ends the coordinators first, so that they can answer the calls under way.
func (r *run) stop() {
	parties := min(len(r.processes), len(r.layout.Parties))
	for _, group := range [][]*Process{r.processes[parties:], r.processes[:parties]} {
		var stopping sync.WaitGroup
		for _, p := range group {
			stopping.Go(func() { p.Stop(stopWait) })
		}
		stopping.Wait()
	}
}

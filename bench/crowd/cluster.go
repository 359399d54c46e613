//go:build linux

package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/trust/policy"
)

type setup struct {
	binary, profile          string
	port, coordinators, keys int
	connsPerWorker           int
	memory                   int64
}

// target is what a caller needs to know of the cluster.
type target struct {
	Addresses   []string
	Certificate []byte // PEM
	Token       string
	Manifest    string // a path
	Keys        []string
}

func (t *target) tls() *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(t.Certificate)
	return &tls.Config{RootCAs: roots, ServerName: "127.0.0.1", MinVersion: tls.VersionTLS13}
}

func (t *target) access() client.Access { return client.Access{Token: t.Token, TLS: t.tls()} }

type cluster struct {
	setup
	dir       string
	layout    *dev.Layout
	processes []*exec.Cmd // parties, then coordinators
	target    target
}

// start returns a cluster that must be stopped, even with an error.
func start(s setup) (*cluster, error) {
	c := &cluster{setup: s}
	var err error
	if c.dir, err = os.MkdirTemp("", "crowd"); err != nil {
		return c, err
	}
	cert, key := filepath.Join(c.dir, "api.crt"), filepath.Join(c.dir, "api.key")
	if c.target.Certificate, err = certify(cert, key); err != nil {
		return c, err
	}
	c.layout, err = dev.Write(c.dir, dev.Plan{
		Coordinators: s.coordinators,
		Address:      func() string { s.port++; return fmt.Sprint("127.0.0.1:", s.port-1) },
		Party:        func(_ *dev.Node, cfg *config.Party) { cfg.Pool, cfg.Cores = 1_000_000, 4 },
		Coordinator: func(_ *dev.Node, cfg *config.Coordinator) {
			cfg.TLSCert, cfg.TLSKey, cfg.Memory = cert, key, config.Size(s.memory<<20)
		},
	})
	if err != nil {
		return c, err
	}
	for _, n := range c.layout.Nodes() {
		argv := n.Argv(s.binary)
		cmd := child(argv[0], argv[1:]...)
		if cmd.Stderr, err = os.Create(n.Log); err != nil {
			return c, err
		}
		if err := cmd.Start(); err != nil {
			return c, err
		}
		c.processes = append(c.processes, cmd)
	}
	c.target.Token, c.target.Manifest = c.layout.Token, c.layout.ManifestPath()
	for _, n := range c.layout.Coordinators {
		c.target.Addresses = append(c.target.Addresses, n.Address)
	}
	return c, c.makeKeys()
}

// child ends when this process does, however that happens.
func child(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (c *cluster) makeKeys() error {
	sdk, err := client.New(client.Config{Coordinators: []string{"https://" + c.target.Addresses[0]}, Access: c.target.access(), Timeout: time.Minute})
	if err != nil {
		return err
	}
	defer sdk.Close()
	labels := make([]string, c.keys)
	for i := range labels {
		labels[i] = fmt.Sprint("key-", i)
	}
	keys, err := sdk.CreateKeys(context.Background(), "", labels, nil)
	for _, key := range keys {
		c.target.Keys = append(c.target.Keys, key.ID.String())
	}
	time.Sleep(3 * time.Second) // for the parties' pools
	return err
}

func certify(certPath, keyPath string) ([]byte, error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	cert, certErr := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	key, keyErr := x509.MarshalPKCS8PrivateKey(private)
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert})
	return text, errors.Join(certErr, keyErr, os.WriteFile(certPath, text, 0o600),
		os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
}

func (c *cluster) disable(id string) error {
	key, err := ident.ParseKey(id)
	for _, n := range c.layout.Parties {
		p := n.Peer.Party
		err = errors.Join(err, c.layout.Cluster.Amend(p, func(r *policy.Rules) { r.Disabled = []ident.Key{key} }),
			c.layout.Cluster.Policies[p-1].Save(c.layout.PolicyPath(p)))
	}
	return err
}

func (c *cluster) stop() {
	for _, cmd := range c.processes {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	}
	_ = os.RemoveAll(c.dir)
}

// procFields is what follows a prefix in a file of each coordinator's in /proc.
func (c *cluster) procFields(file, prefix string) (all [][]string) {
	for _, cmd := range c.processes[len(c.layout.Parties):] {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", cmd.Process.Pid, file))
		if _, rest, found := strings.Cut(string(text), prefix); found {
			all = append(all, strings.Fields(rest))
		} else {
			log.Print("a coordinator has died")
		}
	}
	return all
}

func (c *cluster) cpu() (total time.Duration) {
	for _, fields := range c.procFields("stat", ") ") {
		for _, field := range fields[11:13] {
			ticks, _ := strconv.Atoi(field)
			total += time.Duration(ticks) * 10 * time.Millisecond
		}
	}
	return total
}

func (c *cluster) peakMemory() (most int) {
	for _, fields := range c.procFields("status", "VmHWM:") {
		kib, _ := strconv.Atoi(fields[0])
		most = max(most, kib<<10)
	}
	return most
}

func (c *cluster) takeProfile(seconds int) {
	if c.profile == "" {
		return
	}
	c.save(fmt.Sprint("profile?seconds=", seconds-1), c.profile)
}

// takeHeap stalls the coordinator, so it comes after the load. The file ends with the totals.
func (c *cluster) takeHeap() {
	if c.profile != "" {
		c.save("heap?gc=1&debug=1", c.profile+".heap")
	}
}

func (c *cluster) save(profile, path string) {
	response, err := http.Get(fmt.Sprintf("http://%s/debug/pprof/%s", c.layout.Coordinators[0].Admin, profile))
	if err == nil {
		defer response.Body.Close()
		data, _ := io.ReadAll(response.Body) // pprof will say if it is cut short
		err = os.WriteFile(path, data, 0o600)
	}
	if err != nil {
		log.Print(err)
	}
}

// Package config reads the TOML file that describes one node.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
)

// DefaultPool is the number of nonce pairs that a party keeps.
const DefaultPool = 5_000_000

// Node is what parties and coordinators have in common.
type Node struct {
	Manifest string `toml:"manifest"`
	Secret   string `toml:"secret"`
	// Admin is a loopback address for status, probes, metrics and drain.
	Admin string `toml:"admin,omitempty"`
	// Monitor is any address, for probes and metrics alone.
	Monitor   string     `toml:"monitor,omitempty"`
	LogLevel  slog.Level `toml:"log_level,omitempty"`
	LogFormat string     `toml:"log_format,omitempty"` // "json" (the default) or "text"
	// Memory is the size that the garbage collector tries to stay under.
	Memory Size `toml:"memory,omitempty"`
	// Cores is how many cores may compute at once. By default that is all of them, up to 16,
	// beyond which threads only cost wakes. Lower it where nodes share a machine: it saves
	// them those wakes, and caps what each can sign. See journal/batching.md.
	Cores  int     `toml:"cores,omitempty"`
	Routes []Route `toml:"route,omitempty"`
}

// Route replaces the manifest's address of one party, for this node alone.
type Route struct {
	Cell    ident.Cell  `toml:"cell,omitempty"`
	Party   ident.Party `toml:"party"`
	Address string      `toml:"address"`
}

// Party configures `oncesig party`. A zero number means the default.
type Party struct {
	Node
	Cell    ident.Cell `toml:"cell,omitempty"`
	Policy  string     `toml:"policy"`
	DataDir string     `toml:"data_dir"`
	// VolumeNoteAt takes the place of the default [Party.VolumeNote].
	VolumeNoteAt string `toml:"volume_note,omitempty"`
	// Listen defaults to this party's address in the manifest.
	Listen string `toml:"listen,omitempty"`

	Pool int `toml:"pool,omitempty"`
	// PoolStart holds the pool at this level until the first signature. It gains a service nothing, and
	// leaves it short at a peak, so it is off. A benchmark sets it to show that refill keeps up from a
	// nearly empty pool. See journal/reading-the-machine.md.
	PoolStart    int      `toml:"pool_start,omitempty"`
	BlockSize    int      `toml:"block_size,omitempty"`
	JournalQuota Size     `toml:"journal_quota,omitempty"`
	ResultsQuota Size     `toml:"results_quota,omitempty"`
	NamesMemory  Size     `toml:"names_memory,omitempty"`
	Retention    Duration `toml:"retention,omitempty"`
	StampLife    Duration `toml:"stamp_life,omitempty"`
}

// VolumeNote is the file that remembers which volume the data directory lies on. Cells may share a secret.
func (p *Party) VolumeNote() string {
	return cmp.Or(p.VolumeNoteAt, fmt.Sprintf("%s.cell%d.mounts.v1.json", p.Secret, p.Cell))
}

// Coordinator configures `oncesig coordinator`.
type Coordinator struct {
	Node
	// Cell is the home cell, whose stamps the coordinator hands out. Without it,
	// coordinators spread over the manifest's cells by their numbers.
	Cell *ident.Cell `toml:"cell,omitempty"`
	// Listen is the address of the public API.
	Listen  string `toml:"listen"`
	TLSCert string `toml:"tls_cert,omitempty"`
	TLSKey  string `toml:"tls_key,omitempty"`
	// KeysNoteAt takes the place of the default [Coordinator.KeysNote].
	KeysNoteAt string `toml:"keys_note,omitempty"`
	// Client is a client's secret file. With it, the coordinator approves
	// requests for callers that present the token in TokenFile.
	Client    string `toml:"client,omitempty"`
	TokenFile string `toml:"token_file,omitempty"`
	Tenant
	RateLimit int `toml:"rate_limit,omitempty"`
	// Gateways are further such clients.
	Gateways []Gateway `toml:"gateway,omitempty"`
	Jobs     *Jobs     `toml:"jobs,omitempty,inline"` // so that a line added to a saved file does not join this table
}

// KeysNote is the file that remembers how many keys and freezes the parties have had.
func (c *Coordinator) KeysNote() string {
	dir, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":") // as systemd sets it
	return c.KeysNoteIn(dir)
}

// KeysNoteIn is KeysNote for a given state directory, which may be empty.
func (c *Coordinator) KeysNoteIn(dir string) string {
	return cmp.Or(c.KeysNoteAt, filepath.Join(cmp.Or(dir, filepath.Dir(c.Secret)), filepath.Base(c.Secret)+".keys-note"))
}

// Gateway is a client's secret file, and the file of the tokens that may use it.
type Gateway struct {
	Client    string `toml:"client"`
	TokenFile string `toml:"token_file"`
	Tenant
	// RateLimit is the most requests a second that the client may make here, or zero for no limit.
	RateLimit int `toml:"rate_limit,omitempty"`
}

// AllGateways includes the coordinator's own pair, whose Client may be empty.
func (c *Coordinator) AllGateways() []Gateway {
	if c.TokenFile == "" {
		return c.Gateways
	}
	return append([]Gateway{{c.Client, c.TokenFile, c.Tenant, c.RateLimit}}, c.Gateways...)
}

// WithoutGateways is the settings that only a restart changes.
func (c *Coordinator) WithoutGateways() Coordinator {
	rest := *c
	rest.Client = ""
	rest.TokenFile = ""
	rest.Tenant = Tenant{}
	rest.RateLimit = 0
	rest.Gateways = nil
	return rest
}

// File is the configuration of either kind of node.
type File interface {
	paths() []*string
	check() error
}

func (n *Node) paths() []*string { return []*string{&n.Manifest, &n.Secret} }

func (p *Party) paths() []*string {
	return append(p.Node.paths(), &p.Policy, &p.DataDir, &p.VolumeNoteAt)
}

func (c *Coordinator) paths() []*string {
	paths := append(c.Node.paths(), &c.TLSCert, &c.TLSKey, &c.KeysNoteAt, &c.Client, &c.TokenFile)
	for i := range c.Gateways {
		paths = append(paths, &c.Gateways[i].Client, &c.Gateways[i].TokenFile)
	}
	if c.Jobs != nil {
		paths = append(paths, &c.Jobs.File)
	}
	return paths
}

func (n *Node) check() error {
	errs := []error{n.checkLimits(), required("manifest", n.Manifest), required("secret", n.Secret), address("admin", n.Admin), address("monitor", n.Monitor)}
	if n.Admin != "" && !Loopback(n.Admin) {
		errs = append(errs, errors.New("admin must be a loopback address: it has no authentication; monitor serves probes and metrics to other machines"))
	}
	if n.Memory < 0 || n.Cores < 0 {
		errs = append(errs, errors.New("memory and cores cannot be negative"))
	}
	n.LogFormat = strings.ToLower(n.LogFormat)
	if n.LogFormat != "" && n.LogFormat != "json" && n.LogFormat != "text" {
		errs = append(errs, fmt.Errorf(`log_format is "json" or "text", not %q`, n.LogFormat))
	}
	for _, r := range n.Routes {
		errs = append(errs, required("route.address", r.Address), address("route.address", r.Address))
		if r.Party == 0 {
			errs = append(errs, errors.New("route.party is missing"))
		}
	}
	return errors.Join(errs...)
}

func (p *Party) check() error {
	errs := []error{p.Node.check(), required("policy", p.Policy), required("data_dir", p.DataDir), address("listen", p.Listen), p.checkLimits()}
	if min(p.Pool, p.PoolStart, p.BlockSize) < 0 || min(p.JournalQuota, p.ResultsQuota, p.NamesMemory) < 0 {
		errs = append(errs, errors.New("pool, pool_start, block_size, names_memory and the quotas cannot be negative"))
	}
	if p.BlockSize > ident.MaxBlockSize {
		errs = append(errs, fmt.Errorf("block_size is at most %d", ident.MaxBlockSize))
	}
	return errors.Join(errs...)
}

func (c *Coordinator) check() error {
	errs := []error{c.Node.check(), required("listen", c.Listen), address("listen", c.Listen), atLeast("memory", c.Memory, MinCoordinatorMemory), c.checkJobs()}
	if (c.TLSCert == "") != (c.TLSKey == "") {
		errs = append(errs, errors.New("tls_cert and tls_key go together"))
	}
	if c.TLSCert == "" && c.Listen != "" && !Loopback(c.Listen) {
		errs = append(errs, fmt.Errorf("listen = %q is not loopback, so the API needs tls_cert and tls_key", c.Listen))
	}
	if c.Client != "" && c.TokenFile == "" {
		errs = append(errs, errors.New("client needs token_file, or anyone who can connect could sign"))
	}
	for _, g := range append([]Gateway{{Client: c.Client, RateLimit: c.RateLimit}}, c.Gateways...) {
		if g.RateLimit < 0 || g.RateLimit > 0 && g.Client == "" {
			errs = append(errs, errors.New("rate_limit is a number of requests a second, and goes with client; each [[gateway]] has its own"))
		}
	}
	for _, g := range c.Gateways {
		errs = append(errs, required("gateway.client", g.Client), required("gateway.token_file", g.TokenFile))
	}
	return errors.Join(errs...)
}

func required(field, value string) error {
	if value == "" {
		return fmt.Errorf("%s is missing", field)
	}
	return nil
}

func address(field, value string) error {
	_, port, err := net.SplitHostPort(value)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if value != "" && err != nil {
		return fmt.Errorf("%s must be host:port, not %q", field, value)
	}
	return nil
}

// Loopback reports whether only this machine can reach a host:port address.
func Loopback(address string) bool {
	name, _, _ := net.SplitHostPort(address)
	ip, _ := netip.ParseAddr(name)
	return ip.IsLoopback() || strings.EqualFold(name, "localhost")
}

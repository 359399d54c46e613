package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/testing/harness/report"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// scale is the --scale flag.
type scale float64

func (s *scale) attach(cmd *cobra.Command) {
	cmd.Flags().Float64Var((*float64)(s), "scale", 1, "multiply all rates, session counts and pool sizes")
}

func (s scale) load(path string) (*workload.Workload, error) {
	w, err := workload.Load(path)
	if err != nil {
		return nil, err
	}
	return w, w.Scale(float64(s))
}

// variation is the flags that run a workload under other conditions than its own.
type variation struct {
	seconds    int
	keys       int
	loss       float64
	congestion string
	atSites    bool
}

func (v *variation) attach(cmd *cobra.Command) {
	attachSeconds(cmd, &v.seconds)
	cmd.Flags().IntVar(&v.keys, "keys", 0, "replace the workload's `number` of keys")
	cmd.Flags().Float64Var(&v.loss, "loss", 0, "replace the `fraction` of packets that the workload's network loses")
	cmd.Flags().StringVar(&v.congestion, "congestion", "", "replace the TCP `algorithm` of the workload's network: cubic or bbr")
	cmd.Flags().BoolVar(&v.atSites, "callers-at-sites", false, "put each caller at the site of its first coordinator, and so at a distance from the others (needs root)")
}

func attachSeconds(cmd *cobra.Command, seconds *int) {
	cmd.Flags().IntVar(seconds, "seconds", 0, "cut the load short after this long")
}

func shorten(cmd *cobra.Command, w *workload.Workload, seconds int) error {
	if !cmd.Flags().Changed("seconds") {
		return nil
	}
	w.Shorten(workload.Seconds(seconds))
	return within("seconds", seconds, 1, 1<<20)
}

func (v *variation) apply(cmd *cobra.Command, w *workload.Workload) error {
	if err := shorten(cmd, w, v.seconds); err != nil {
		return err
	}
	if cmd.Flags().Changed("keys") {
		if err := within("keys", v.keys, 1, math.MaxInt32); err != nil {
			return err
		}
		w.SetKeys(workload.Count(v.keys))
	}
	if v.atSites {
		w.PutCallersAtSites()
	}
	network, lossGiven := w.Cluster.Network, cmd.Flags().Changed("loss")
	if !lossGiven && v.congestion == "" {
		return nil
	}
	if network == nil {
		return errors.New("--loss and --congestion need a workload with cluster.network")
	}
	if network.Congestion = cmp.Or(v.congestion, network.Congestion); lossGiven {
		network.Loss = v.loss
	}
	return network.Check()
}

// binding is the --binding flag.
type binding string

func (b *binding) attach(cmd *cobra.Command) {
	cmd.Flags().StringVar((*string)(b), "binding", "", "frost3, rfc9591 or bip445 (default: that of a new cluster)")
}

func (b binding) parse() (frost.Binding, error) {
	if b == "" {
		return 0, nil
	}
	return frost.ParseBinding(string(b))
}

// clients is the flags that say how requests are sent.
type clients struct {
	api         workload.API
	connections int
}

func (c *clients) attach(cmd *cobra.Command) {
	cmd.Flags().StringVar((*string)(&c.api), "api", string(workload.Batches), "stream; sdk, which also retries and fails over; or one call for each signature: grpc, json or json-h2")
	attachConnections(cmd, &c.connections)
}

func attachByLabel(cmd *cobra.Command, on *bool) {
	cmd.Flags().BoolVar(on, "by-label", false, "name each key by its label, in JSON batches through gateways")
}

const maxShared = 10_000

func attachConnections(cmd *cobra.Command, n *int) {
	cmd.Flags().IntVar(n, "connections", 0, "make sessions share this many connections to each coordinator (default: each session is a connection)")
}

func (c *clients) check() error {
	c.api = workload.API(strings.ToLower(string(c.api)))
	if !slices.Contains(workload.APIs, c.api) {
		return fmt.Errorf("--api is one of %v, not %q", workload.APIs, c.api)
	}
	return within("connections", c.connections, 0, maxShared)
}

func within(flag string, value, low, high int) error {
	if value < low || value > high {
		return fmt.Errorf("--%s is from %d to %d, not %d", flag, low, high, value)
	}
	return nil
}

// output is the flags that say where a report goes.
type output struct{ report, page string }

func (o *output) attach(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.report, "report", "", "write the report to this JSON `file`, and each late or unsigned call beside it")
	cmd.Flags().StringVar(&o.page, "page", "", "draw the run in this SVG `file` (default: beside the report)")
}

// check fails before a long run, and not after it.
func (o *output) check() error {
	if o.page == "" && o.report != "" {
		o.page = strings.TrimSuffix(o.report, ".json") + ".svg"
	}
	return errors.Join(os.MkdirAll(filepath.Dir(o.report), 0o755), os.MkdirAll(filepath.Dir(o.page), 0o755))
}

func (o *output) save(r *report.Report) (err error) {
	if o.report != "" {
		err = errors.Join(r.Save(o.report), r.SaveMisses(strings.TrimSuffix(o.report, ".json")+".misses.jsonl"))
	}
	if o.page != "" {
		err = errors.Join(err, r.SavePage(o.page))
	}
	return err
}

// write returns errFailed if the report is of a failure.
func (o *output) write(cmd *cobra.Command, r *report.Report) error {
	err := o.save(r)
	if r.Summarize(cmd.OutOrStdout()); err == nil && !r.Passed {
		return errFailed
	}
	return err
}

// product is the --oncesig flag.
type product string

func (p *product) attach(cmd *cobra.Command) {
	cmd.Flags().StringVar((*string)(p), "oncesig", "", "`path` of the oncesig binary (default: the one beside this program)")
}

func (p product) find() (string, error) {
	path := string(p)
	if path == "" {
		self, err := os.Executable()
		if err != nil {
			return "", err
		}
		path = filepath.Join(filepath.Dir(self), "oncesig")
	}
	path, err := filepath.Abs(path)
	if err == nil {
		_, err = exec.LookPath(path)
	}
	if err != nil {
		return "", fmt.Errorf("%w; run `make build`, or give --oncesig", err)
	}
	return path, nil
}

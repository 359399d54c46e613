package access

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
)

func (c *cluster) awaitMetric(n *dev.Node, line string) {
	c.t.Helper()
	c.Await(func() error {
		response, err := http.Get("http://" + n.Admin + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if text, err := io.ReadAll(response.Body); !strings.Contains(string(text), "\n"+line) {
			return errors.Join(fmt.Errorf("the metrics lack %s", line), err)
		}
		return nil
	})
}

func TestAGatewayTakesClientsWithoutARestart(t *testing.T) {
	c := start(t, dev.Plan{})
	node, dir, guest := c.Coordinators[0], t.TempDir(), c.guest(client.DefaultGroup)
	var cfg config.Coordinator
	c.Must(config.Load(node.Config, &cfg))
	install := func() {
		c.Must(errors.Join(config.Save(node.Config+".new", &cfg), os.Rename(node.Config+".new", node.Config)))
	}
	own := c.connect(node, client.Access{Token: c.Token})
	c.signs(own, c.Keys[0])

	// The table comes before its files.
	added := config.Gateway{Client: filepath.Join(dir, "secret"), TokenFile: filepath.Join(dir, "tokens"), RateLimit: 1}
	cfg.Gateways = []config.Gateway{added}
	install()
	c.awaitMetric(node, "oncesig_reload_failed 1")
	c.Must(errors.Join(os.WriteFile(added.TokenFile, []byte(guestToken("")), 0o600), guest.Save(added.Client)))
	c.awaitMetric(node, "oncesig_reload_failed 0")
	api := c.connect(node, client.Access{Token: guestToken("")})
	c.signs(api, c.Keys[0])
	c.awaitMetric(node, fmt.Sprintf(`oncesig_gateway_signatures_total{client="%v"} `, guest.ID()))

	cfg.Gateways = nil
	cfg.Cores++
	install()
	c.awaitMetric(node, "oncesig_reload_failed 1")
	c.signs(api, c.Keys[0])

	cfg.Cores--
	install()
	c.awaitMetric(node, "oncesig_reload_failed 0")
	c.deniedToSign("a client that was removed", api, c.Keys[0])
	c.signs(own, c.Keys[0])
}

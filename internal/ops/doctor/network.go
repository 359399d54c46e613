package doctor

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/daemon"
	"keelway.example/oncesig/internal/trust/manifest"
)

var errNotOK = errors.New("the admin listener did not answer 200")

// askAdmin fetches a page of the node's own admin listener.
func (e *exam) askAdmin(ctx context.Context, address, page string) ([]byte, error) {
	if address == "" {
		return nil, errors.New("no admin address")
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+page, nil)
	if err != nil {
		return nil, err
	}
	client := http.Client{
		Timeout:       e.Timeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, 1<<20))
	if err == nil && response.StatusCode != http.StatusOK {
		err = errNotOK
	}
	return bytes.TrimSpace(text), err
}

// silentNode explains a node that gave no account of itself. Binding its
// address for a moment is harmless: a node that is starting waits for it.
func (e *exam) silentNode(admin, listen string) {
	l, err := net.Listen("tcp", listen)
	switch inUse := errors.Is(err, syscall.EADDRINUSE); {
	case err == nil:
		l.Close()
		e.add(Fail, "process", "it is not running", "start it; before the first start, use --offline")
	case inUse && admin == "":
		e.add(Warn, "process", "something listens at "+listen+", but doctor cannot ask how it is", `set admin = "127.0.0.1:PORT" and restart the node`)
	case inUse:
		e.add(Fail, "process", "something listens at "+listen+", but nothing answers at "+admin, "the node is stuck, or another program has its address")
	default:
		e.add(Fail, "process", "it could not start: "+err.Error(), `set listen to an address of this machine, such as ":7400"`)
	}
}

// routes warns of each one that the node would ignore.
func (e *exam) routes(m *manifest.Manifest, routes []config.Route) {
	for _, r := range routes {
		if m.Cell(r.Cell) == nil || int(r.Party) > len(m.Parties) {
			e.add(Warn, "route", fmt.Sprintf("the manifest lists no party %d of cell %d", r.Party, r.Cell), "correct or remove that [[route]]")
		}
	}
}

// links shakes hands with everyone whom the node dials. One connection alone
// is no link, so the other ends do not take doctor for a fork.
func (e *exam) links(ctx context.Context, m *manifest.Manifest, self transport.Secret, routes []config.Route, selves ...ident.Peer) {
	credentials, err := transport.NewCredentials(self)
	if err != nil {
		e.fail("links", err)
		return
	}
	for _, peer := range selves {
		rand.Read(peer.Incarnation[:])
		targets := daemon.Targets(m.Cells, peer, routes)
		findings := make([]Finding, len(targets))
		var probes sync.WaitGroup
		for i, target := range targets {
			probes.Go(func() {
				findings[i] = linkFinding(target, e.probe(ctx, target.Address, func(raw net.Conn) error {
					_, err := credentials.Connect(raw, m, peer, transport.Urgent, target)
					return err
				}))
			})
		}
		probes.Wait()
		e.findings = append(e.findings, findings...)
	}
}

type probeResult struct {
	connect time.Duration // about one round trip; zero if nothing accepted
	err     error
}

func (e *exam) probe(ctx context.Context, address string, handshake func(net.Conn) error) probeResult {
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, e.Timeout)
	defer cancel()
	raw, err := transport.ConnectTCP(ctx, address)
	if err != nil {
		return probeResult{err: err}
	}
	defer raw.Close()
	result := probeResult{connect: time.Since(start)}
	if result.err = raw.SetDeadline(time.Now().Add(e.Timeout)); result.err == nil {
		result.err = handshake(raw)
	}
	return result
}

func linkFinding(to transport.Target, result probeResult) Finding {
	where := fmt.Sprintf("party %d of cell %d at %s", to.Party, to.Cell, to.Address)
	if result.err == nil {
		return Finding{OK, "link", fmt.Sprintf("%s, %v away", where, result.connect.Round(10*time.Microsecond)), ""}
	}
	return Finding{Fail, "link", fmt.Sprintf("%s: %v", where, result.err), linkFix(result)}
}

func linkFix(result probeResult) string {
	err := result.err
	_, noName := errors.AsType[*net.DNSError](err)
	op, _ := errors.AsType[*net.OpError](err)
	switch {
	case noName:
		return "its name does not resolve here: mend DNS, or give its address in a [[route]]"
	case errors.Is(err, syscall.ECONNREFUSED):
		return "nothing listens there: ask its operator to start it, or to run doctor"
	case result.connect == 0:
		return "packets do not get through: check the firewalls and routes at both ends"
	case errors.Is(err, transport.ErrVersion):
		return "one of you must upgrade"
	case errors.Is(err, transport.ErrStranger), errors.Is(err, transport.ErrCluster), errors.Is(err, transport.ErrSignature):
		return "another node answers there: check the order of the cell's addresses, and that both ends show one cluster ID"
	case op != nil && op.Op == "remote error", errors.Is(err, io.EOF):
		return "it turns this node away: ask its operator to install the revision of the manifest that lists this node and cell"
	case op != nil && op.Timeout():
		return "it accepts connections and does not answer: it is paused or overloaded, or another program has the port"
	}
	return "another program has that port, or a proxy ends TLS on the way; links must pass through untouched"
}

// Package oncall answers an operator's questions about a running cluster.
package oncall

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"time"

	"keelway.example/oncesig/internal/protocol/status"
)

// ErrNoAdmin means that a node's configuration opens no admin listener.
var ErrNoAdmin = errors.New(`the node has no admin listener; set admin = "127.0.0.1:PORT" in its configuration`)

// Admin is the host:port of a node's admin listener.
type Admin string

const (
	askWait   = 2 * time.Second
	drainWait = 30 * time.Second
)

// CoordinatorReady returns nil if a signature would succeed, or else the reason.
func (a Admin) CoordinatorReady(ctx context.Context) error {
	_, err := a.call(ctx, http.MethodGet, "/readyz", nil, askWait)
	return err
}

// PartyReady returns nil if the party takes work, or else the reason. Its /readyz says so a little later, to pace restarts.
func (a Admin) PartyReady(ctx context.Context) error {
	s, err := a.Party(ctx)
	if err == nil && (!s.Ready || s.Draining) {
		return errors.New(s.Unready())
	}
	return err
}

// Party returns a party's status.
func (a Admin) Party(ctx context.Context) (s status.Party, _ error) {
	text, err := a.Status(ctx)
	if err != nil {
		return s, err
	}
	if err := json.Unmarshal(text, &s); err != nil {
		return s, fmt.Errorf("%s gave no party's status: %w", a, err)
	}
	return s, nil
}

// KeepsRevocations is an error if retiring the epoch before a party's would undo a revocation (rule 41).
func KeepsRevocations(s *status.Party) error {
	if s.Revoked == "" {
		return nil
	}
	return fmt.Errorf("the policy of new party %d would undo a revocation of the old epoch: %s; revoke that in the successor too", s.Party, s.Revoked)
}

// Status returns a status.Party, or a coordinator's list of status.Coordinator, as JSON.
func (a Admin) Status(ctx context.Context) ([]byte, error) {
	return a.call(ctx, http.MethodGet, "/status", nil, askWait)
}

// Drain returns once the party has handed its work to the others.
func (a Admin) Drain(ctx context.Context) error {
	_, err := a.call(ctx, http.MethodPost, "/drain", nil, drainWait)
	return err
}

// AnnounceExport returns once the party has put on its audit record the order to which its operator gave that consent.
func (a Admin) AnnounceExport(ctx context.Context, consent, order []byte) error {
	_, err := a.call(ctx, http.MethodPost, fmt.Sprintf("/export/%x", consent), order, drainWait)
	return err
}

func (a Admin) call(ctx context.Context, method, path string, sent []byte, wait time.Duration) ([]byte, error) {
	if a == "" {
		return nil, ErrNoAdmin
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "http://"+string(a)+path, bytes.NewReader(sent))
	if err != nil {
		return nil, err
	}
	request.Close = true
	reply, err := http.DefaultClient.Do(request)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return nil, fmt.Errorf("nothing listens at %s: the node is not running, or not on this machine", a)
	} else if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(io.LimitReader(reply.Body, 16<<20))
	if err == nil && reply.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s answers: %s", a, strings.TrimSpace(string(body)))
	}
	return body, err
}

package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"unicode"

	"keelway.example/oncesig/internal/caller/line"
)

// Access is how a caller proves itself. Set Token or Identity.
type Access struct {
	// Token is the bearer token of a gateway: a coordinator that holds a client key.
	Token string
	// Identity approves each request here, so that no coordinator need be trusted.
	Identity *Identity
	// Curve is that of the cluster's keys. It is needed only with a Token, since an Identity knows it.
	Curve Curve
	// TLS is for https URLs. Nil trusts the system's roots.
	TLS *tls.Config
}

// Format hides the token from package fmt.
func (Access) Format(f fmt.State, _ rune) { fmt.Fprint(f, redacted) }

// LogValue hides the token from package slog.
func (Access) LogValue() slog.Value { return slog.StringValue(redacted) }

// MarshalText hides the token from encoders such as encoding/json, which slog uses for a value inside another.
// Nothing can hide it from fmt in an unexported field, where no method is called.
func (Access) MarshalText() ([]byte, error) { return []byte(redacted), nil }

const redacted = "[redacted]"

func (a Access) check() error {
	token := strings.TrimSpace(a.Token)
	switch {
	case (token == "") == (a.Identity == nil):
		return errors.New("give either a gateway's token or a client identity")
	case a.Curve > Secp256k1:
		return errors.New("unknown curve")
	case a.Curve != Ed25519 && a.Curve != a.curve():
		return a.Curve.refuse(a.curve())
	case strings.ContainsFunc(token, func(r rune) bool { return r < ' ' || r >= unicode.MaxASCII }):
		return errors.New("a token is one line of ASCII text")
	}
	return nil
}

func (a Access) curve() Curve {
	if a.Identity == nil {
		return a.Curve
	}
	return a.Identity.Curve()
}

func (a Access) inner() line.Access {
	return line.Access{Token: func() string { return a.Token }, Identity: a.Identity.inner(), TLS: a.TLS}
}

// settings is a Config whose token no printer can reach.
type settings struct {
	Config
	access line.Access
}

func settle(cfg Config) settings {
	s := settings{cfg, cfg.inner()}
	s.Token, s.Curve = "", cfg.curve()
	return s
}

func (s *settings) inner() line.Access { return s.access }

// Format keeps package fmt from reading a client's fields, which other goroutines change.
func (c *Client) Format(f fmt.State, _ rune) {
	fmt.Fprintf(f, "oncesig client of %q", c.cfg.Coordinators)
}

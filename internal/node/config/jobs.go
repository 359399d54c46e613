package config

import (
	"errors"
	"fmt"
	"regexp"

	"keelway.example/oncesig/internal/protocol/service"
)

// Jobs names the database in which a coordinator's gateways keep their jobs (rule 34).
type Jobs struct {
	// ID is the store's identity, which `oncesig jobs init` prints.
	ID string `toml:"id"`
	// Postgres is a connection URL, or a list of keyword=value. File is an embedded store instead.
	Postgres string `toml:"postgres,omitempty"`
	File     string `toml:"file,omitempty"`
}

// Tenant is what a gateway's tokens stand for, besides its client.
type Tenant struct {
	// Namespace holds the names of its jobs, whichever secret, token or epoch is in use.
	Namespace string `toml:"namespace,omitempty"`
	// DefaultGroup is for the calls that name no group.
	DefaultGroup string `toml:"default_group,omitempty"`
}

var namespaceForm = regexp.MustCompile(`^[a-z0-9._-]{1,64}$`)

// CheckNamespace allows so few characters that no two namespaces look alike.
func CheckNamespace(namespace string) error {
	if !namespaceForm.MatchString(namespace) {
		return fmt.Errorf("namespace is 1 to 64 of a-z, 0-9, '.', '_' and '-', not %q", namespace)
	}
	return nil
}

func (c *Coordinator) checkJobs() error {
	var errs []error
	if c.Jobs != nil && (c.Jobs.Postgres == "") == (c.Jobs.File == "") {
		errs = append(errs, errors.New("give one of jobs.postgres and jobs.file"))
	}
	if c.Jobs != nil && c.Jobs.ID == "" {
		errs = append(errs, errors.New("jobs.id is missing; `oncesig jobs init` prints it"))
	}
	if c.Client == "" && c.Tenant != (Tenant{}) {
		errs = append(errs, errors.New("namespace and default_group go with client; each [[gateway]] has its own"))
	}
	for _, g := range c.AllGateways() {
		if g.Client != "" {
			errs = append(errs, g.check(c.Jobs != nil))
		}
	}
	return errors.Join(errs...)
}

func (g *Gateway) check(hasStore bool) error {
	if no := (service.ListKeys{Group: g.DefaultGroup}).Check(); no != nil {
		return errors.New("default_" + no.Message)
	}
	switch {
	case hasStore && g.Namespace == "":
		return fmt.Errorf("namespace is missing beside client = %q; with [jobs], each gateway needs one", g.Client)
	case hasStore:
		return CheckNamespace(g.Namespace)
	case g.Namespace != "":
		return errors.New("namespace needs a [jobs] table")
	}
	return nil
}

package config

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/protocol/service"
)

// Jobs names the database in which a coordinator's gateways keep their jobs (rule 34).
type Jobs struct {
	// ID is the store's identity, which `oncesig jobs init` prints.
	ID string `toml:"id"`
	// Postgres is a connection URL, or a list of keyword=value. File is an embedded store instead.
	Postgres string `toml:"postgres,omitempty"`
	File     string `toml:"file,omitempty"`
	// Note is where release 0.7.0 counted this gateway's commits. If it is there, the store must have them.
	Note string `toml:"note,omitempty"`
}

// place starts relative paths at dir. An identity has neither capitals nor spaces, however it was typed.
func (j *Jobs) place(dir, secret string) {
	if j.Note == "" {
		j.Note = secret + ".jobs.note"
	} else if !filepath.IsAbs(j.Note) {
		j.Note = filepath.Join(dir, j.Note)
	}
	j.ID = strings.ToLower(strings.Join(strings.Fields(j.ID), ""))
	j.Postgres = withFiles(j.Postgres, func(_, path string) string {
		if filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(dir, path)
	})
}

// CheckFiles names the files in the address of PostgreSQL that cannot be read.
func (j *Jobs) CheckFiles() (all error) {
	withFiles(j.Postgres, func(keyword, path string) string {
		if _, err := os.ReadFile(path); err != nil {
			all = errors.Join(all, fmt.Errorf("%s: %w", keyword, err))
		}
		return path
	})
	return all
}

var (
	fileKeywords = []string{"passfile", "servicefile", "sslcert", "sslkey", "sslrootcert"}
	inURL        = regexp.MustCompile(`[?&](\w+)=([^&]*)`)
	inList       = regexp.MustCompile(`(?s)([^\s=]+)\s*=\s*(?:'((?:\\.|[^'\\])*)'|((?:\\.|[^\s\\])*))`)
	escaped      = regexp.MustCompile(`\\(['\\])`)
)

// withFiles replaces each path in an address of PostgreSQL.
func withFiles(address string, replace func(keyword, path string) string) string {
	isURL := strings.HasPrefix(address, "postgres://") || strings.HasPrefix(address, "postgresql://")
	form := inList
	if isURL {
		form = inURL
	}
	return form.ReplaceAllStringFunc(address, func(setting string) string {
		parts := form.FindStringSubmatch(setting)
		keyword, path := parts[1], escaped.ReplaceAllString(strings.Join(parts[2:], ""), "$1")
		if isURL {
			path, _ = url.PathUnescape(parts[2]) // the library refuses what this cannot read
		}
		if !slices.Contains(fileKeywords, keyword) || path == "" || keyword == "sslrootcert" && path == "system" {
			return setting
		}
		switch next := replace(keyword, path); {
		case next == path:
			return setting
		case isURL:
			return setting[:1] + keyword + "=" + strings.ReplaceAll(url.QueryEscape(next), "+", "%20")
		default:
			return keyword + "='" + strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(next) + "'"
		}
	})
}

// Tenant is what a gateway's tokens stand for, besides its client.
type Tenant struct {
	// Namespace holds the names of its jobs, whichever secret, token or epoch is in use.
	Namespace string `toml:"namespace,omitempty"`
	// DefaultGroup is for the calls that name no group.
	DefaultGroup string `toml:"default_group,omitempty"`
	// ReadOnly lets them only look up and list.
	ReadOnly bool `toml:"read_only,omitempty"`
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
		errs = append(errs, errors.New("namespace, default_group and read_only go with client; each [[gateway]] has its own"))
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

package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/pelletier/go-toml/v2"
)

// Load fills into from a file. Relative paths in it start at the file's directory.
func Load(path string, into File) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	if err := parse(data, dir, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Save writes a file that Load reads.
func Save(path string, from File) error {
	data, err := toml.Marshal(from)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

func parse(data []byte, dir string, into File) error {
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	if err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(into); err != nil {
		return explain(err)
	}
	if err := into.check(); err != nil {
		return err
	}
	for _, p := range into.paths() {
		if *p != "" && !filepath.IsAbs(*p) {
			*p = filepath.Join(dir, *p)
		}
	}
	return nil
}

// explain adds the line and field, which the decoder's own messages leave out.
func explain(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := &unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("line %d: unknown field %q", line, strings.Join(first.Key(), "."))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

// Size is a number of bytes, written as "512 MiB" or "2GB".
type Size int64

// UnmarshalText reads a size.
func (s *Size) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(strings.TrimSpace(string(text)))
	if err != nil || n > 1<<62 {
		return fmt.Errorf(`%q is not a size such as "512 MiB"`, text)
	}
	*s = Size(n)
	return nil
}

// MarshalText writes the size exactly.
func (s Size) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%d B", int64(s)), nil }

// Duration is a length of time, written as "90s" or "24h". It is a struct so
// that a bare number, whose unit would be a guess, is refused.
type Duration struct{ time.Duration }

// UnmarshalText reads a duration.
func (d *Duration) UnmarshalText(text []byte) error {
	v, err := time.ParseDuration(strings.ToLower(strings.ReplaceAll(string(text), " ", "")))
	if err != nil || v < 0 {
		return fmt.Errorf(`%q is not a duration such as "10m" or "24h"`, text)
	}
	d.Duration = v
	return nil
}

// MarshalText writes the duration.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

package config

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/pelletier/go-toml/v2"
)

// Size is a number of bytes, written as "512 MiB" or "2GB".
type Size int64

// decimalComma finds a comma that does not set off thousands.
var decimalComma = regexp.MustCompile(`,(\d{0,2}|\d{4,})(\D|$)`)

// UnmarshalText reads a size.
func (s *Size) UnmarshalText(text []byte) error {
	if decimalComma.Match(text) {
		return fmt.Errorf(`%q has a comma; write a fraction with a point, as in "1.5 GiB"`, text)
	}
	n, err := humanize.ParseBytes(strings.TrimSpace(string(text)))
	if err != nil || n > 1<<62 {
		return fmt.Errorf(`%q is not a size such as "512 MiB"`, text)
	}
	*s = Size(n)
	return nil
}

// MarshalText writes the size exactly.
func (s Size) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%d B", int64(s)), nil }

// checkUnits refuses a size such as 512, which was surely not meant in bytes.
// The decoder shows a Size no bare integer, so this reads the file again.
func checkUnits(data []byte) error {
	var fields map[string]any
	if err := toml.Unmarshal(data, &fields); err != nil {
		return explain(err)
	}
	for field, value := range fields {
		switch strings.ToLower(field) {
		case "memory", "names_memory", "journal_quota", "results_quota":
			if n, err := strconv.ParseFloat(strings.TrimSpace(fmt.Sprint(value)), 64); err == nil && n > 0 && n < 1<<20 {
				return fmt.Errorf(`%s = %v would be that many bytes; give a unit, as in "%[2]v MiB"`, field, value)
			}
		}
	}
	return nil
}

// Duration is a length of time, written as "90s", "24h" or "7d". It is a struct so
// that a bare number, whose unit would be a guess, is refused.
type Duration struct{ time.Duration }

// days finds the one unit that package time lacks.
var days = regexp.MustCompile(`\d*\.?\d+d`)

// UnmarshalText reads a duration.
func (d *Duration) UnmarshalText(text []byte) error {
	inHours := days.ReplaceAllStringFunc(strings.ToLower(strings.ReplaceAll(string(text), " ", "")), func(count string) string {
		n, _ := strconv.ParseFloat(strings.TrimSuffix(count, "d"), 64)
		return strconv.FormatFloat(24*n, 'f', -1, 64) + "h"
	})
	v, err := time.ParseDuration(inHours)
	if err != nil || v < 0 {
		return fmt.Errorf(`%q is not a duration such as "10m", "24h" or "7d", of under 290 years`, text)
	}
	d.Duration = v
	return nil
}

// MarshalText writes the duration.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

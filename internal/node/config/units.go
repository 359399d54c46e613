package config

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Size is a number of bytes, written as "512 MiB" or "2GB".
type Size int64

// decimalComma finds a comma that does not set off thousands.
var decimalComma = regexp.MustCompile(`,(\d{0,2}|\d{4,})(\D|$)`)

// groupingPoint finds a point that would set off thousands in much of the world.
var groupingPoint = regexp.MustCompile(`^\s*[1-9]\d{0,2}\.\d{3}(\D|$)`)

func checkPoint(text []byte) error {
	if groupingPoint.Match(text) {
		return fmt.Errorf("the point in %q could set off thousands or a fraction; leave it out, or write fewer decimals", text)
	}
	return nil
}

// UnmarshalText reads a size.
func (s *Size) UnmarshalText(text []byte) error {
	if err := checkPoint(text); err != nil {
		return err
	}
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
// The decoder shows a Size no bare integer, so this takes the fields as they were written.
func checkUnits(fields map[string]any) error {
	for field, value := range fields {
		switch strings.ToLower(field) {
		case "memory", "names_memory", "journal_quota", "results_quota":
			if n, err := strconv.ParseFloat(strings.TrimSpace(fmt.Sprint(value)), 64); err == nil && n > 0 && n < 1<<20 {
				return fmt.Errorf(`%s = %v would be that many bytes; give a unit, as in "%[2]v MiB"`, field, value)
			}
		case "rate_limit":
			if value == int64(0) {
				return errors.New("rate_limit = 0 could mean no limit or no requests; leave it out for the first, and remove the client for the second")
			}
		case "gateway":
			tables, _ := value.([]any)
			for _, table := range tables {
				inner, _ := table.(map[string]any)
				if err := checkUnits(inner); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// Duration is a length of time, written as "90s", "24h" or "7d". It is a struct so
// that a bare number, whose unit would be a guess, is refused.
type Duration struct{ time.Duration }

// term is one number and its unit.
var term = regexp.MustCompile(`^\s*(\d*\.?\d+)\s*([a-zA-Z]+)\s*`)

// timeUnit is the length of a unit, or zero. Months and years have none.
func timeUnit(name string) time.Duration {
	switch strings.ToLower(name) {
	case "s", "sec", "secs", "second", "seconds":
		return time.Second
	case "m", "min", "mins", "minute", "minutes":
		return time.Minute
	case "h", "hr", "hrs", "hour", "hours":
		return time.Hour
	case "d", "day", "days":
		return 24 * time.Hour
	case "w", "week", "weeks":
		return 7 * 24 * time.Hour
	}
	return 0
}

// UnmarshalText reads a duration.
func (d *Duration) UnmarshalText(text []byte) error {
	if err := checkPoint(text); err != nil || string(text) == "0" {
		return err
	}
	invalid := fmt.Errorf(`%q is not a duration such as "10m", "24h" or "7d", of under 290 years; write months and years in days`, text)
	var total float64
	for rest, before := string(text), time.Duration(0); rest != "" || before == 0; {
		found := term.FindStringSubmatch(rest)
		if found == nil || timeUnit(found[2]) == 0 {
			return invalid
		}
		if found[2] == "M" && before != time.Hour {
			return fmt.Errorf(`%q could be months or minutes; write days, as in "90d", or minutes, as in "%smin"`, text, found[1])
		}
		count, _ := strconv.ParseFloat(found[1], 64) // too large a number reads as infinite
		rest, before = rest[len(found[0]):], timeUnit(found[2])
		total += count * float64(before)
	}
	if total >= math.MaxInt64 {
		return invalid
	}
	d.Duration = time.Duration(math.Round(total))
	return nil
}

// MarshalText writes the duration.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

package nodes

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/ops/audit/rows"
)

// spanFlags are those that every search has.
type spanFlags struct {
	since, until, format string
	limit                int
}

func addSpanFlags(cmd *cobra.Command) *spanFlags {
	f, flags := new(spanFlags), cmd.Flags()
	flags.StringVar(&f.since, "since", "", "from this `TIME` on: 2027-01-31, 2027-01-31T14:05:00Z, or 90m for so long ago; UTC unless it has a zone")
	flags.StringVar(&f.until, "until", "", "before this `TIME`")
	flags.StringVar(&f.format, "format", "table", "table, json or csv")
	flags.IntVar(&f.limit, "limit", 1_000_000, "fail if more `ROWS` match, since each takes memory; 0 for no limit")
	return f
}

// read returns what writes a table.
func (f *spanFlags) read(since, until *time.Time) (func(rows.Table, io.Writer) error, error) {
	write := rows.Formats[strings.ToLower(f.format)]
	errs := []error{parseTime(since, "since", f.since), parseTime(until, "until", f.until)}
	if !until.IsZero() && !since.Before(*until) {
		errs = append(errs, errors.New("--until must be later than --since; a date stands for the start of that day"))
	}
	if write == nil {
		errs = append(errs, errors.New("--format is table, json or csv"))
	}
	return write, errors.Join(errs...)
}

func (f *spanFlags) tooMany() error {
	return fmt.Errorf("more than %d rows match; narrow the search, or raise --limit", f.limit)
}

func parseTime(into *time.Time, flag, text string) error {
	text = strings.TrimSpace(text)
	if text == "" {
		return nil
	}
	if ago, err := time.ParseDuration(text); err == nil {
		*into = time.Now().Add(-ago.Abs())
		return nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if at, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			*into = at
			return nil
		}
	}
	return fmt.Errorf("give --%s as 2027-01-31 or 2027-01-31T14:05:00Z, or say how long ago, as 90m or 48h", flag)
}

package rows

import (
	"strings"
	"testing"
)

func TestCSVDefusesTextAndLeavesBytesWhole(t *testing.T) {
	table := Table{Columns: []string{"job", "signature"}, Len: 1, Row: func(int) []any { return []any{"+job", []byte{0xf8, 0, 0}} }}
	var out strings.Builder
	if err := table.writeCSV(&out); err != nil || out.String() != "job,signature\n'+job,+AAA\n" {
		t.Errorf("%q, %v", &out, err)
	}
}

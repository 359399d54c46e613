package roofline

import (
	"errors"
	"math"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/testing/harness/report"
)

// zen5 is a quiet machine, on which V is 146,000 cycles and four vector operations fit in a cycle.
func zen5(f Field) *Units { return &Units{Field: f, Cycle: 1 / 146e3, VectorOp: 1 / 146e3 / 4} }

func TestTheArithmeticCostsWhatWasCounted(t *testing.T) {
	// 55,174 operations for the nonces and 277,544 for the commitment, which the coordinator also computes, eight signatures at a time.
	want := (signers*55_174 + (signers+1)*277_544) / 8 / 4 / 146e3
	// An inversion takes 10,600 cycles. A block of 1,024 pairs needs 32, and a batch of 512 needs two.
	want += (signers*32/1024.0 + (signers+1)*2/512.0) * 10_600 / 146e3
	lines := zen5(avx512Integers).At(1e6).Lines
	if got := lines[0].Cluster() + lines[1].Cluster(); math.Abs(got/want-1) > 0.01 {
		t.Errorf("%.3f V, not %.3f", got, want)
	}
}

func TestLargerBatchesAndWiderVectorsCostLess(t *testing.T) {
	cost := func(f Field, rate float64) float64 { return zen5(f).At(rate).Total().Cluster() }
	if quiet, peak, flood := cost(avx512Integers, 1000), cost(avx512Integers, 30_000), cost(avx512Integers, 300_000); quiet <= peak || peak <= flood || cost(avx2, 30_000) < 2*peak {
		t.Errorf("%.2f, %.2f and %.2f V, and %.2f with AVX2", quiet, peak, flood, cost(avx2, 30_000))
	}
}

func TestEveryUnitIsMeasured(t *testing.T) {
	u, err := Measure(t.TempDir())
	if errors.Is(err, ErrUnavailable) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	for field, value := range reflect.ValueOf(*u).Fields() {
		if value.CanFloat() && !(value.Float() > 0 && value.Float() < 1000) {
			t.Errorf("%s is %v V", field.Name, value.Float())
		}
	}
	t.Logf("%+v: %+v", u, u.At(30_000).Total().Cluster())
}

func TestTheLastLineGivesTheClustersCost(t *testing.T) {
	var out strings.Builder
	Print(&out, zen5(avx512Integers), &report.Report{Service: report.Service{Rate: 30_000}, Cost: report.Cost{Verify: 37, V: 2.31}})
	if found := regexp.MustCompile(`cluster ([0-9.]+) V`).FindAllString(out.String(), -1); len(found) != 1 || !strings.HasSuffix(out.String(), "cluster 2.31 V\n") {
		t.Errorf("it printed %s", &out)
	}
}

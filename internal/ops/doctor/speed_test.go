package doctor

import (
	"strings"
	"testing"

	"keelway.example/oncesig/internal/protocol/status"
)

func TestASlowBuildIsNamedWithItsCause(t *testing.T) {
	for b, want := range map[build]string{
		{"avx2", "go1.26", true, true}:       "ok avx2",
		{"portable", "go1.26", true, false}:  "ok portable",
		{"portable", "go1.26", false, false}: "ok portable",
		{"portable", "go1.26", false, true}:  "warn without GOEXPERIMENT=simd",
		{"portable", "go1.28", true, true}:   "warn by go1.28",
	} {
		verdict, words, _ := strings.Cut(want, " ")
		if f := b.finding(); string(f.Verdict) != verdict || !strings.Contains(f.Detail, words) {
			t.Errorf("%+v: %+v", b, f)
		}
	}
}

func TestLinksOnTCPAreNamed(t *testing.T) {
	var e exam
	e.ways(0, []status.Link{{Party: 1, Alive: true, DatagramBytes: 1452}, {Party: 2}})
	e.ways(1, []status.Link{{Party: 3, Alive: true}, {Party: 3, Alive: true}, {Party: 4, Alive: true, DatagramBytes: 1452}, {Party: 5, Alive: true}})
	if len(e.findings) != 1 || e.findings[0].Verdict != Warn || !strings.Contains(e.findings[0].Detail, "parties [3 5] of cell 1 use TCP") {
		t.Errorf("%+v", e.findings)
	}
}

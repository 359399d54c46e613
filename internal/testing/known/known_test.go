package known_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/testing/known"
)

type spy struct {
	failed bool
	said   string
}

func (*spy) Helper() {}

func (s *spy) Logf(format string, args ...any) { s.said += fmt.Sprintf(format, args...) }

func (s *spy) Errorf(format string, args ...any) {
	s.failed = true
	s.Logf(format, args...)
}

func TestOnlyASteadyBugThatIsGoneFails(t *testing.T) {
	fault := errors.New("a wrong answer")
	for name, c := range map[string]struct {
		mark  func(known.Test, string, error)
		fault error
		fails bool
	}{
		"steady and shown": {known.Bug, fault, false},
		"steady and gone":  {known.Bug, nil, true},
		"rare and shown":   {known.Rare, fault, false},
		"rare and unseen":  {known.Rare, nil, false},
	} {
		var s spy
		c.mark(&s, "some-bug", c.fault)
		if s.failed != c.fails || !strings.Contains(s.said, "some-bug") {
			t.Errorf("%s: failed is %v, and it said %q", name, s.failed, s.said)
		}
	}
}

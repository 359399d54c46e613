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

func TestOnlyABugThatIsGoneFails(t *testing.T) {
	for _, fault := range []error{errors.New("a wrong answer"), nil} {
		var s spy
		known.Bug(&s, "some-bug", fault)
		if s.failed != (fault == nil) || !strings.Contains(s.said, "some-bug") {
			t.Errorf("for the fault %v, failed is %v, and it said %q", fault, s.failed, s.said)
		}
	}
}

package callers

import (
	"errors"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/ops/cli/command"
)

func TestCancelSucceedsOnlyIfNothingWasSigned(t *testing.T) {
	u := newAPIUser(t)
	u.run("keys", "create", "treasury")
	request := []string{"--key", "treasury", "-m", "pay 5"}
	signed, unsent, old := u.run("request-id"), u.run("request-id"), u.run("request-id")
	signature := u.run(append([]string{"sign", "--request-id", signed}, request...)...)
	if found := u.run(append([]string{"lookup", signed}, request...)...); found != signature {
		t.Errorf("a lookup with the message gave %q", found)
	}
	if out := u.run(append([]string{"cancel", unsent, "--json"}, request...)...); !strings.Contains(out, `"outcome":"never_signed"`) {
		t.Errorf("an ID that was never sent gave %q", out)
	}
	u.fails("oncesig cancel", append([]string{"sign", "--request-id", unsent}, request...)...)
	u.fails("give that with --job or --request-id", append([]string{"sign", "--approval", "AAAA"}, request...)...)
	u.cluster.NewStamp()
	for id, want := range map[string]string{signed: "signed " + signature, old: "outcome_unknown"} {
		out, _, err := u.try("", append([]string{"cancel", id}, request...)...)
		if _, special := errors.AsType[command.ExitStatus](err); out != want || !special {
			t.Errorf("want %q, got %q and %v", want, out, err)
		}
	}
}

package hostile

import (
	"errors"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

// The simulator's scenarios run every lie and trick against real machines.

func TestNamesAreRead(t *testing.T) {
	if lies, err := ParseLies(" Bad-Shares, grant-all,"); err != nil || lies != BadShares|GrantAll {
		t.Errorf("got %v, %v", lies, err)
	}
	if lies, err := ParseLies("all"); err != nil || lies != AllLies {
		t.Errorf("all is %v, %v", lies, err)
	}
	if tricks, err := ParseTricks(AllTricks.String()); err != nil || tricks != AllTricks {
		t.Errorf("got %v, %v", tricks, err)
	}
	if _, err := ParseTricks("replay,flatter"); !errors.Is(err, ErrUnknownName) {
		t.Errorf("got %v", err)
	}
}

func FuzzParseLies(f *testing.F) {
	f.Add("grant-all, ALL")
	f.Fuzz(func(t *testing.T, text string) {
		lies, _ := ParseLies(text)
		if again, err := ParseLies(lies.String()); err != nil || again != lies {
			t.Errorf("%q came back as %v, %v", text, again, err)
		}
	})
}

func TestTorsionChangesTheBytesAndNotThePoint(t *testing.T) {
	points, encoded := make([]curve.Eighth, 9), make([]curve.Encoded, 9)
	curve.BaseMult(points[:1], []curve.Scalar{curve.ScalarOf(5)})
	for i := 1; i < len(points); i++ {
		points[i] = points[i-1]
		shift(&points[i], torsion)
	}
	if err := curve.Encode(encoded, points); err != nil || encoded[1] != encoded[0] || points[4] == points[0] || points[8] != points[0] {
		t.Errorf("the point added is not of order eight: %v", err)
	}
}

func TestALiarVouchesForAnyClaimAndTwoDoNotFloodEachOther(t *testing.T) {
	var liars [2]*Liar
	var hosts [2]*hosttest.Host
	for i := range liars {
		run := safety.NewChannels(&seal.Key{1: byte(i)})
		self := ident.Peer{Party: ident.Party(i + 1), Incarnation: run.Incarnation()}
		hosts[i] = hosttest.New(uint64(i))
		liars[i] = NewLiar(hosts[i], LiarConfig{Lies: GrantAll, Rate: 1, Self: self, Channels: run})
	}
	a, b := liars[0], liars[1]
	a.Send(b.Self, &wire.Receipt{Kind: wire.ClaimSpend, Claim: ident.Digest{7}, Granted: wire.NewBits(1), JournalLength: 1})
	b.hear(a.Self, hosts[0].Outbox[0].Message)
	echo := hosts[1].Outbox[0].Message.(*wire.Receipt)
	if !a.Channels.Authentic(b.Self, a.Self, echo) || echo.Claim != (ident.Digest{7}) || !echo.Granted.Has(0) {
		t.Errorf("the echo is %+v", echo)
	}
	a.Lies = AllLies
	if a.hear(b.Self, echo); len(hosts[0].Outbox) != 1 {
		t.Errorf("an echo was answered")
	}
}

package handlers

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

var strayStamp = regexp.MustCompile(`(?i)[a-z2-7]{36}\.|[a-z2-7]{42}`)

func TestAStrayStampIsALongRunOfItsLetters(t *testing.T) {
	random, found := rand.New(rand.NewPCG(1, 2)), 0
	letters := strings.Repeat("azAZ27", 20) + ".....18`{@[ "
	for range 5000 {
		text := make([]byte, random.IntN(100))
		for i := range text {
			text[i] = letters[random.IntN(len(letters))]
		}
		if got := hasStrayStamp(string(text)); got != strayStamp.Match(text) {
			t.Fatalf("%q: %v", text, got)
		} else if got {
			found++
		}
	}
	if found < 50 {
		t.Errorf("only %d texts had one", found)
	}
}

// The yardstick is measured on the same machine, and is some hundreds of times slower.
func TestALongIDIsRefusedWithoutMatchingItAgainstAPattern(t *testing.T) {
	id := strings.Repeat(strings.Repeat("a", 35)+"-", 2000)
	quickest := func(work func()) time.Duration {
		least := time.Hour
		for range 5 {
			began := time.Now()
			work()
			least = min(least, time.Since(began))
		}
		return least
	}
	refusing := quickest(func() { _ = new(API).refuseID(service.Lookup, id, ident.ErrNoStamp) })
	if matching := quickest(func() { strayStamp.MatchString(id) }); refusing > matching/5 {
		t.Errorf("refusing took %v, and matching %v", refusing, matching)
	}
}

package client

import (
	"strings"
	"testing"
	"time"
)

func TestHowLongACallWaitsInDoubt(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct{ age, timeLeft, want time.Duration }{
		"a new ID, in a long call":    {0, 600 * s, 30 * s},
		"an old ID, in a long call":   {600 * s, 600 * s, 30 * s},
		"a new ID, in a short call":   {10 * s, 2 * s, 20 * s},
		"an old ID, in a short call":  {31 * s, 2 * s, s},
		"an ID that ages in the call": {24 * s, 10 * s, 6 * s},
	} {
		if got := doubtWait(30*s, c.age, c.timeLeft); got != c.want {
			t.Errorf("%s: want %v, got %v", name, c.want, got)
		}
	}
}

func TestAJobsIDCarriesItsHistoryAndAge(t *testing.T) {
	made := time.UnixMilli(1_800_000_000_000)
	for _, job := range []string{"a", "a-1/b!c.d", strings.Repeat("j", MaxJobID)} {
		for _, earlier := range []history{noneSigned, unproved} {
			id := Stamp("stamp").ID(jobName(job, earlier, made))
			if len(id.Name()) > MaxName || historyOf(job, id) != earlier || id.Name() == jobName(job, earlier, made) {
				t.Errorf("%s has the history %s", id, historyOf(job, id))
			}
			for _, skew := range []time.Duration{time.Minute, -time.Minute} {
				if age := ageOf(job, id, made.Add(skew)); age != time.Minute {
					t.Errorf("%s is %v old after %v", id, age, skew)
				}
			}
		}
	}
	if age := ageOf("a-1", "stamp.a-1/1zj4n7vxq2kdw3m5hbyc6tfrlae", made); age < 24*time.Hour {
		t.Errorf("an ID with no time is %v old", age)
	}
}

func FuzzAStoredID(f *testing.F) {
	for _, name := range []string{"job/1mj3k2x9a-abc", "a!b.c", "job/-", "job/1-", "job/1zzzzzzzzzzzz-a", "blank"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		id := Stamp("stamp").ID(name)
		if got, givenUp := readStoredID(id); got != id || givenUp {
			t.Errorf("%q was read as %q, given up: %v", id, got, givenUp)
		}
		if got, givenUp := readStoredID(markGivenUp(id)); got != id || !givenUp {
			t.Errorf("%q was marked, and read as %q, given up: %v", id, got, givenUp)
		}
		if age := ageOf("job", id, time.Now()); age < 0 {
			t.Errorf("%q is %v old", id, age)
		}
	})
}

package job

import (
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
)

func TestAJobsIDCarriesItsHistoryAndAge(t *testing.T) {
	made := time.UnixMilli(1_800_000_000_000)
	for _, job := range []string{"a", "a-1/b!c.d", strings.Repeat("j", 100)} {
		for _, earlier := range []history{noneSigned, unproved} {
			id := "stamp." + newName(job, earlier, made)
			if len(nameOf(id)) > ident.MaxName || historyOf(job, id) != earlier || nameOf(id) == newName(job, earlier, made) {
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
	for _, name := range []string{"job/1mj3k2x9a-abc", "a!b.c", "a#b", "job/-", "job/1-", "job/1zzzzzzzzzzzz-a", "blank"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		id := "stamp." + name
		for _, mark := range []mark{inUse, givenUp, closed} {
			if got, read := readStoredID(mark.on(id)); got != id || read != mark {
				t.Errorf("%q with the mark %s was read as %q with %s", id, mark, got, read)
			}
		}
		if age := ageOf("job", id, time.Now()); age < 0 {
			t.Errorf("%q is %v old", id, age)
		}
	})
}

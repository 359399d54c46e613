package dkg

import (
	"errors"
	"testing"
)

func TestATranscriptOpensOnlyToItsRecipient(t *testing.T) {
	members := newMembers(4, 7)
	transcript := must(members[0].Parse(certified(t, members, newRun(2)).Transcript))
	if _, err := members[1].Open(transcript); err != nil {
		t.Fatal(err)
	}
	thief := *members[1]
	thief.decryption = members[2].decryption
	if _, err := thief.Open(transcript); !errors.Is(err, ErrShare) {
		t.Errorf("party 3's key on party 2's shares gave %v", err)
	}
}

func TestNoPartysEndorsementIsOptional(t *testing.T) {
	members := newMembers(4, 7)
	rec := certified(t, members, newRun(1))
	for i := range rec.Endorsements {
		rec.Endorsements[i][0]++
		if _, err := members[0].Verify(Stored, rec); !errors.Is(err, ErrSignature) {
			t.Errorf("without party %d: %v", i+1, err)
		}
		rec.Endorsements[i][0]--
	}
}

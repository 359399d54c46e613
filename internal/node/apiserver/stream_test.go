package apiserver

import "testing"

func TestOnlyAStreamThatIsNotReadIsEnded(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		ended := 0
		s := &stream{pass: &pass{identity: identity{caller: nobody}}, sending: stuck, end: func(error) { ended++ }}
		for range maxStuckTicks + 1 {
			s.tick(news{})
		}
		if (ended == 1) != stuck || ended > 1 {
			t.Errorf("stuck %v: ended on %d ticks", stuck, ended)
		}
	}
}

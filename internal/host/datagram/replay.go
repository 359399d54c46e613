package datagram

// replayWindow is how far behind the newest a packet may arrive.
const replayWindow = 1 << 12

// seen admits each packet number once.
type seen struct {
	newest uint64
	words  [replayWindow/64 + 1]uint64 // a ring
}

func (s *seen) has(number uint64) bool {
	return s.words[number/64%uint64(len(s.words))]>>(number%64)&1 == 1
}

func (s *seen) admit(number uint64) bool {
	const words = uint64(len(s.words))
	if number+replayWindow <= s.newest {
		return false
	}
	if number > s.newest {
		for w := range min(number/64-s.newest/64, words) {
			s.words[(number/64-w)%words] = 0
		}
		s.newest = number
	}
	word, bit := &s.words[number/64%words], uint64(1)<<(number%64)
	fresh := *word&bit == 0
	*word |= bit
	return fresh
}

package service

import (
	"fmt"
	"math/big"
	"regexp"
)

// LacksKey is in the message of a freeze's Retry that is for the sake of some keys. The SDKs then send the others apart.
const LacksKey = "does not have key"

var lackingPattern = regexp.MustCompile(`; it lacks those at the bits of 0x([0-9a-f]+)`)

// Lacking ends the message of a refusal with the targets whose keys are lacking. It is empty if that is none, or all.
func Lacking(targets int, lacks func(int) bool) string {
	var bits big.Int
	lacked := 0
	for i := range targets {
		if lacks(i) {
			bits.SetBit(&bits, i, 1)
			lacked++
		}
	}
	if lacked == 0 || lacked == targets {
		return ""
	}
	return fmt.Sprintf("; it lacks those at the bits of %#x", &bits)
}

// LackingIn is what [Lacking] has put in a refusal.
func LackingIn(refusal error) string { return lackingPattern.FindString(fmt.Sprint(refusal)) }

// Apart splits two or more targets into those that a refusal is not for, and the rest. If that does not tell them apart, it gives halves.
func Apart[T any](targets []T, refusal error) (parts [2][]T, told bool) {
	var bits big.Int
	if found := lackingPattern.FindStringSubmatch(fmt.Sprint(refusal)); found != nil {
		bits.SetString(found[1], 16)
	}
	for i, t := range targets {
		parts[bits.Bit(i)] = append(parts[bits.Bit(i)], t)
	}
	if parts[0] == nil || parts[1] == nil {
		return [2][]T{targets[:len(targets)/2], targets[len(targets)/2:]}, false
	}
	return parts, true
}

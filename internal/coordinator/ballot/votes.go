package ballot

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Votes is what the parties have said of a request, in spends and in replies to questions.
type Votes struct {
	Objectors ident.PartySet // will not sign it; the next five say why
	Rivals    ident.PartySet // know the ID under another message, and always will
	Deniers   ident.PartySet
	Keyless   ident.PartySet
	Unsure    ident.PartySet
	Stoppers  ident.PartySet // have cancelled the name

	Disablers, Demanders ident.PartySet // deniers that blame the key, and the approval
	Freezers             ident.PartySet // and a freeze

	Outlived bool // some of the keyless know of a successor

	Permitters ident.PartySet // let the client use the key (rule 16)
	Doubted    ident.PartySet // said anything against it
}

// Hear notes a party's verdict.
func (v *Votes) Hear(p ident.Party, verdict wire.Verdict) {
	who := ident.PartySet(0).With(p)
	object := func(reason *ident.PartySet) {
		*reason, v.Objectors, v.Doubted = *reason|who, v.Objectors|who, v.Doubted|who
	}
	switch verdict {
	case wire.Denied:
		object(&v.Deniers)
	case wire.Disabled:
		object(&v.Deniers)
		v.Disablers |= who
	case wire.Frozen:
		object(&v.Deniers)
		v.Freezers |= who
	case wire.Unapproved:
		object(&v.Deniers)
		v.Demanders |= who
	case wire.UnknownKey:
		object(&v.Keyless)
	case wire.Outlived:
		object(&v.Keyless)
		v.Outlived = true
	case wire.Unsure:
		object(&v.Unsure)
	case wire.Conflict:
		object(&v.Rivals)
		v.Permitters |= who
	case wire.Cancelled:
		object(&v.Stoppers)
		v.Permitters |= who
	case wire.Released, wire.Promised, wire.Held, wire.Settled, wire.Vacant, wire.Closed, wire.Spared:
		v.Permitters |= who
	case wire.Withheld, wire.Unread:
	}
}

// Forgive drops any grudge against the parties that were unsure of the key.
func (v *Votes) Forgive() {
	v.Unsure = 0
	v.Objectors = v.Rivals | v.Deniers | v.Keyless | v.Stoppers
}

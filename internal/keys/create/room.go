package create

// Dealt is the number of keys in the runs that the party has dealt for, and not yet stored.
func (k *Maker) Dealt() int { return len(k.dealing) }

package manifest

import (
	"bytes"
	"slices"
)

// CardText is a card as a table in another file.
type CardText = cardText

// CardTexts spells cards.
func CardTexts(cards []Card) []CardText {
	texts := make([]CardText, len(cards))
	for i := range cards {
		texts[i] = cards[i].text()
	}
	return texts
}

// PartyCards reads what [CardTexts] made of parties' cards.
func PartyCards(texts []CardText) ([]Card, error) {
	var cards []Card
	for i := range texts {
		card, err := texts[i].card(roleParty)
		if err != nil {
			return nil, err
		}
		cards = append(cards, card)
	}
	return cards, nil
}

// Overlaps reports whether two cards have any key in common.
func (c *Card) Overlaps(other Card) bool {
	for _, key := range c.keys() {
		if slices.ContainsFunc(other.keys(), func(k []byte) bool { return bytes.Equal(k, key) }) {
			return true
		}
	}
	return false
}

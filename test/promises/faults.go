package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"
)

// hold keeps a state long enough to judge service in it, once recovery's time is up.
const hold = recovery + 1500*time.Millisecond

// card is one kind of trouble. It gets the parties in random order, and leaves every node running.
type card struct {
	name string
	play func(order []node)
}

// host deals the faults.
type host struct {
	*cluster
	load   *load
	random *rand.Rand
	gentle span // of the card being played
}

func allParties() []node      { return []node{1, 2, 3, 4, 5, 6, 7} }
func allCoordinators() []node { return []node{coordinator(0), coordinator(1), coordinator(2)} }
func allNodes() []node        { return append(allParties(), allCoordinators()...) }

// deal gathers the chosen cards.
func (h *host) deal() (deck []card) {
	decks := map[string]func() []card{"nodes": h.nodeDeck, "network": h.networkDeck, "operator": h.operatorDeck,
		"stops": h.stopDeck, "custody": h.custodyDeck, "room": h.roomDeck, "cells": h.cellDeck}
	for _, name := range h.decks {
		if decks[name] == nil {
			check(fmt.Errorf("there is no deck %q", name))
		}
		deck = append(deck, decks[name]()...)
	}
	deck = slices.DeleteFunc(deck, func(c card) bool { return !h.faults.MatchString(c.name) })
	if len(deck) == 0 {
		check(fmt.Errorf("no fault matches %q", h.faults))
	}
	return deck
}

// nodeDeck kills, pauses, restores and forks nodes. A change to its cards or their order changes what every seed plays.
func (h *host) nodeDeck() []card {
	var deck []card
	for _, count := range []int{1, 3, 4, 7} {
		add := func(verb string, play func(victims, others []node)) {
			deck = append(deck, card{fmt.Sprint(verb, "-", count), func(order []node) { play(order[:count], order[count:]) }})
		}
		add("kill", h.crash)
		add("pause", func(victims, _ []node) { h.frozen(victims, func() { h.sleep(200*time.Millisecond, hold) }) })
		add("restore", h.restore)
		add("fork", h.fork)
		if count < parties {
			add("wipe", h.wipe)
		}
	}
	return append(deck,
		card{"swap-3", h.swap}, card{"restart-1-of-4", h.restartLastFour}, card{"flap", h.flap}, card{"drain-each", h.drainEach},
		card{"kill-coordinator", func(order []node) { h.crash([]node{coordinator(int(order[0]))}, allParties()) }},
		card{"pause-coordinator", func(order []node) {
			h.frozen([]node{coordinator(int(order[0]))}, func() { h.sleep(200*time.Millisecond, 2*time.Second) })
		}},
		card{"kill-coordinator-and-3", func(order []node) { h.crash(append(order[:3:3], coordinator(int(order[0]))), order[3:]) }},
		card{"kill-everything", func(order []node) {
			h.crash(append(allCoordinators(), order...), nil)
		}},
	)
}

// run plays shuffled decks until the time is up or the cluster is stuck.
func (h *host) run(ctx context.Context, deck []card) {
	time.Sleep(recovery)
	for i := 0; h.rec.now() < h.duration && ctx.Err() == nil; i++ {
		if i%len(deck) == 0 {
			h.random.Shuffle(len(deck), func(a, b int) { deck[a], deck[b] = deck[b], deck[a] })
		}
		if !h.play(deck[i%len(deck)]) {
			return
		}
		if h.random.IntN(2) == 0 { // or else the next fault finds the cluster still mending
			time.Sleep(hold)
		}
	}
}

func (h *host) play(c card) (healed bool) {
	order := allParties()
	h.random.Shuffle(parties, func(a, b int) { order[a], order[b] = order[b], order[a] })
	e := episode{Name: fmt.Sprint(c.name, " ", order), Time: span{From: h.rec.now()}}
	c.play(order)
	e.Healed, e.Gentle, h.gentle = h.rec.now(), h.gentle, span{}
	keys := h.load.keyCount()
	await(func() bool { e.Stuck = h.load.unwell(keys); return e.Stuck == "" })
	e.Time.To = h.rec.now()
	h.rec.edit(func(r *record) { r.Episodes = append(r.Episodes, e) })
	fmt.Fprintf(os.Stderr, "%6.1fs %s %s\n", e.Time.From.Seconds(), e.Name, e.Stuck)
	return e.Stuck == ""
}

func (h *host) sleep(least, most time.Duration) {
	time.Sleep(least + time.Duration(h.random.Int64N(int64(most-least))))
}

// crash kills the victims. If too few parties are left, it first brings back just enough.
func (h *host) crash(victims, others []node) {
	h.kill(victims...)
	if spare := len(others) - threshold; spare < 0 {
		h.sleep(1200*time.Millisecond, 2*time.Second)
		late := len(victims) - (parties - threshold)
		h.start(victims[:late]...)
		victims = victims[late:]
	}
	time.Sleep(hold)
	h.start(victims...)
}

func (h *host) restore(victims, others []node) {
	if len(others) == 0 {
		defer h.load.holdCreation()() // a key that every disk loses is gone, as documented
	}
	from := h.rec.now()
	old := h.snapshot(victims)
	var before map[node]uint64
	await(func() bool { before = h.load.journalLengths(); return len(before) == parties }) // status leaves out those just woken
	// With three others paused the victims must sign, so the old disks fall behind.
	h.frozen(others[:min(len(others), parties-threshold)], func() { time.Sleep(1200 * time.Millisecond) })
	h.loseDisks(victims, from, old, before)
}

func (h *host) wipe(victims, _ []node) {
	h.loseDisks(victims, 0, nil, map[node]uint64{1: 0, 2: 0, 3: 0, 4: 0, 5: 0, 6: 0, 7: 0})
}

// loseDisks restarts the victims on disks from an earlier time, when their journals were no longer than before.
func (h *host) loseDisks(victims []node, from time.Duration, old map[node]string, before map[node]uint64) {
	now := h.load.journalLengths()
	time.Sleep(time.Second) // so that the peers have heard those lengths
	h.kill(victims...)
	for _, n := range victims {
		h.replaceDisk(n, old[n])
	}
	for _, n := range victims {
		length, known := before[n]
		h.note(fault{Kind: restored, Node: n, Time: span{from, h.rec.now()}, AlarmDue: known && now[n] > length})
	}
	h.start(victims...)
	time.Sleep(time.Second)
}

func (h *host) fork(victims, others []node) {
	if len(others) == 0 {
		defer h.load.holdCreation()() // the clones' disks are thrown away
	}
	h.cloned(victims, func() { time.Sleep(hold) })
}

// swap makes three parties that are just back carry the load.
func (h *host) swap(order []node) {
	h.kill(order[:3]...)
	h.sleep(time.Second, 2*time.Second)
	h.start(order[:3]...)
	time.Sleep(recovery)
	h.crash(order[3:6], order[:threshold])
}

func (h *host) restartLastFour(order []node) {
	h.kill(order[:3]...)
	h.sleep(time.Second, 2*time.Second)
	h.kill(order[3])
	h.start(order[3])
	time.Sleep(hold)
	h.start(order[:3]...)
}

func (h *host) flap(order []node) {
	for range 6 {
		h.kill(order[0])
		h.start(order[0])
		h.sleep(50*time.Millisecond, time.Second)
	}
}

func (h *host) drainEach(order []node) {
	for _, n := range order {
		h.stop(syscall.SIGTERM, n)
		h.start(n)
		time.Sleep(time.Second)
	}
}

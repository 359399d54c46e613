package client_test

import (
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

func many(t *testing.T, cluster *apitest.Cluster, n int) []*apitest.Coordinator {
	coordinators := make([]*apitest.Coordinator, n)
	for i := range coordinators {
		coordinators[i] = cluster.Start(t, 1+i%3)
	}
	return coordinators
}

func TestAClientConnectsToFewOfTheCoordinatorsThatItKnows(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		coordinators := many(t, cluster, 12)
		c := connect(t, gateway, coordinators...)
		want(t, sign(t.Context(), c, keyOf(cluster), "one"), nil)
		for i := 0; coordinators[3].Connections.Load() == 0; i++ { // until it counts as busy
			want(t, sign(t.Context(), c, keyOf(cluster), fmt.Sprint(i)), nil)
			time.Sleep(100 * time.Microsecond)
		}
		for i, co := range coordinators[8:] {
			if n := co.Connections.Load(); n != 0 {
				t.Errorf("coordinator %d got %d connections", 9+i, n)
			}
		}
	})
}

func TestAClientFindsTheOneCoordinatorThatServes(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(testing.TB, *apitest.Coordinator){
		"killed": faults["killed"], "frozen": faults["frozen"], "cut off": faults["cut off"], "lies": faults["lies"], "stuck": faults["stuck"],
		"refuses": func(_ testing.TB, co *apitest.Coordinator) { co.Handle(apitest.Refuse(service.Retry)) },
	} {
		t.Run(name, func(t *testing.T) {
			virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
				coordinators := many(t, cluster, 7)
				for _, co := range coordinators[:6] {
					fault(t, co)
				}
				want(t, sign(t.Context(), connect(t, gateway, coordinators...), keyOf(cluster), "x"), nil)
			})
		})
	}
}

func TestAClientReturnsToTheCoordinatorThatItPrefers(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		coordinators := many(t, cluster, 4)
		coordinators[0].Kill()
		c := connect(t, gateway, coordinators...)
		want(t, sign(t.Context(), c, keyOf(cluster), "away"), nil)
		back := cluster.StartAt(t, coordinators[0].Address, 1)
		for i, end := 0, time.Now().Add(patience); back.Calls.Load() == 0; i++ {
			if want(t, sign(t.Context(), c, keyOf(cluster), fmt.Sprint(i)), nil); time.Now().After(end) {
				t.Fatal("it never returned")
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}

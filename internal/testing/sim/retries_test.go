package sim

import "keelway.example/oncesig/internal/protocol/service"

// mustPutOff demands a plain retry. One that is in doubt would let its caller give the ID up.
func (w *world) mustPutOff(via *process, r request) {
	w.mustHavePutOff(w.ask(via, r))
}

func (w *world) mustHavePutOff(c *call) {
	w.mustHaveGot(c, service.Retry)
	w.require(!c.inDoubt(), "%q got %v, not a plain retry", c.ID.Name, c.Refusal)
}

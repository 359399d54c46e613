package coordinator

import "keelway.example/oncesig/internal/protocol/service"

func (c *Coordinator) hindrance(otherwise *service.Refusal) *service.Refusal { return otherwise }

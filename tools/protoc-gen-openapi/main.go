// Command protoc-gen-openapi writes openapi.yaml from the schema's HTTP
// annotations and comments. General generators cannot say that every call may
// answer with a Refusal, unless the schema imports their own annotations.
package main

import (
	"net/http"
	"strings"

	"go.yaml.in/yaml/v3"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/pluginpb"
)

// object is a YAML mapping. OpenAPI's own types would be most of this file.
type object = map[string]any

func main() {
	protogen.Options{}.Run(func(p *protogen.Plugin) error {
		p.SupportedFeatures = uint64(pluginpb.CodeGeneratorResponse_FEATURE_PROTO3_OPTIONAL)
		out := p.NewGeneratedFile("openapi.yaml", "")
		out.P("# Code generated from the schema by `make generate`. DO NOT EDIT.")
		encoder := yaml.NewEncoder(out)
		encoder.SetIndent(2)
		return encoder.Encode(document(p.FilesByPath[p.Request.FileToGenerate[0]]))
	})
}

// schemas collects the messages that operations refer to.
type schemas object

func document(file *protogen.File) any {
	service, used, paths := file.Services[0], schemas{}, map[string]object{}
	var refusal object
	for _, message := range file.Messages {
		if message.Desc.Name() == "Refusal" {
			refusal = used.refer(message)
		}
	}
	for _, method := range service.Methods {
		rule := proto.GetExtension(method.Desc.Options(), annotations.E_Http).(*annotations.HttpRule)
		verb, path := http.MethodGet, rule.GetGet()
		if rule.GetPost() != "" {
			verb, path = http.MethodPost, rule.GetPost()
		}
		if path == "" {
			continue
		}
		if paths[path] == nil {
			paths[path] = object{}
		}
		paths[path][strings.ToLower(verb)] = used.operation(method, verb, path)
	}
	return struct {
		OpenAPI                                    string
		Info, Servers, Security, Paths, Components any
	}{
		OpenAPI:  "3.0.3",
		Info:     object{"title": "oncesig", "version": "v1", "description": text(service.Comments)},
		Servers:  []object{{"url": "/"}},
		Security: []object{{"token": []string{}}, {"client": []string{}}},
		Paths:    paths,
		Components: object{
			"schemas": used,
			"responses": object{"Refusal": object{
				"description": "An explicit no, whose code says what to do.",
				"content":     content(refusal),
				"headers": object{"Retry-After": object{
					"description": "With code retry, the seconds to wait.", "schema": object{"type": "integer"},
				}},
			}},
			"securitySchemes": object{
				"token":  object{"type": "http", "scheme": "bearer", "description": "A gateway's token."},
				"client": object{"type": "apiKey", "in": "header", "name": "Authorization", "description": "The word Client and a credential. Calls then carry tags."},
			},
		},
	}
}

// idempotencyKey is a header of each call whose body has a request ID.
var idempotencyKey = object{
	"name": "Idempotency-Key", "in": "header", "schema": object{"type": "string"},
	"description": "If the body has no job or request_id: the request ID, or the job if it has no stamp. It may be a quoted string. An empty one is refused.",
}

func (used schemas) operation(method *protogen.Method, verb, path string) object {
	op := object{
		"operationId": method.GoName,
		"summary":     text(method.Comments),
		"responses": object{
			"200":     object{"description": "Success.", "content": content(used.refer(method.Output))},
			"default": object{"$ref": "#/components/responses/Refusal"},
		},
	}
	if method.GoName == "GetCoordinator" {
		op["security"] = []object{}
	}
	if verb == http.MethodPost {
		op["requestBody"] = object{"required": true, "content": content(used.refer(method.Input))}
		if method.Input.Desc.Fields().ByName("request_id") != nil {
			op["parameters"] = []object{idempotencyKey}
		}
		return op
	}
	var parameters []object
	for _, field := range method.Input.Fields {
		parameter := object{"name": field.Desc.Name(), "in": "query", "schema": used.field(field)}
		if strings.Contains(path, "{"+string(field.Desc.Name())+"}") {
			parameter["in"], parameter["required"] = "path", true
		}
		parameters = append(parameters, parameter)
	}
	if parameters != nil {
		op["parameters"] = parameters
	}
	return op
}

func (used schemas) refer(message *protogen.Message) object {
	if message.Desc.FullName() == "google.protobuf.Struct" {
		return object{"type": "object", "additionalProperties": true}
	}
	name, properties := string(message.Desc.Name()), object{}
	schema := object{"type": "object", "description": text(message.Comments), "properties": properties}
	var required []protoreflect.Name
	for _, field := range message.Fields {
		properties[string(field.Desc.Name())] = used.field(field)
		// A reply has all its fields but the optional ones. Elsewhere the comment says so.
		if !strings.HasSuffix(name, "Request") && name != "FreezeTarget" && name != "Refusal" && !field.Desc.HasPresence() || strings.Contains(text(field.Comments), "Required") {
			required = append(required, field.Desc.Name())
		}
	}
	if required != nil {
		schema["required"] = required
	}
	used[name] = schema
	return object{"$ref": "#/components/schemas/" + name}
}

func (used schemas) field(field *protogen.Field) object {
	var schema object
	switch kind := field.Desc.Kind(); kind {
	case protoreflect.MessageKind:
		schema = used.refer(field.Message)
	case protoreflect.StringKind:
		schema = object{"type": "string"}
	case protoreflect.BytesKind:
		schema = object{"type": "string", "format": "byte"}
	case protoreflect.BoolKind:
		schema = object{"type": "boolean"}
	case protoreflect.Int32Kind, protoreflect.Uint32Kind:
		schema = object{"type": "integer"}
	case protoreflect.Int64Kind:
		schema = object{"type": "string", "format": "int64"}
	default:
		panic("no OpenAPI type is set for " + kind.String())
	}
	if field.Desc.IsList() {
		schema = object{"type": "array", "items": schema}
	}
	if description := text(field.Comments); description != "" {
		schema["description"] = description
	}
	return schema
}

func content(schema object) object { return object{"application/json": object{"schema": schema}} }

// text is the first paragraph of a comment, on one line.
func text(comments protogen.CommentSet) string {
	first, _, _ := strings.Cut(string(comments.Leading), "\n\n")
	return strings.Join(strings.Fields(first), " ")
}

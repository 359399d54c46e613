package gx
import ("os";"strconv")
func get(n string,d int) int { if v,err:=strconv.Atoi(os.Getenv("GX_"+n));err==nil{return v}; return d}
var Keen,Gather,Wide,Turns,NoRest,NoShare,NoWarn=get("KEEN",9999),get("GATHER",1500),get("WIDE",32),get("TURNS",48),get("NOREST",0),get("NOSHARE",0),get("NOWARN",0)

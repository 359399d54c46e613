module keelway.example/oncesig

go 1.26

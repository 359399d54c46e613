module keelway.example/oncesig/tools

go 1.26

module github.com/tollgate-clearing/tollgate/tools

go 1.26

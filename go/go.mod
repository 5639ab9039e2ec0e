module cutcheck

go 1.19

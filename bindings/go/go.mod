module pullwire

go 1.19

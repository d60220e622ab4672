"""Named operators: their table, its transactions, the second admin's approval, and recoveries."""

"""The steps of algorithm 4 whose results differ from those of the newest algorithm. It shares the others."""

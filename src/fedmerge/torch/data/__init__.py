"""Reading a member's data: batches, samples of each class, label counts and class names."""

"""What scripts/drill and scripts/main-job are made of."""

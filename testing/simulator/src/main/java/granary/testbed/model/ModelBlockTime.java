package granary.testbed.model;

/** A block's height, and its ledger time. */
public record ModelBlockTime(long height, long timeMillis) {}

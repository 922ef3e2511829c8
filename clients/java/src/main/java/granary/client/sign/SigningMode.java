package granary.client.sign;

/** Whether a member's system signs each transaction by itself, or many under one signature. */
public enum SigningMode {
    /** Every transaction has signatures of its own. */
    EACH,
    /** One signature covers whatever its signer has queued, up to 128. Each transaction still stands alone. */
    SHARED
}

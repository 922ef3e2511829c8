package granary.protocol.verify;

import granary.protocol.evidence.Evidence;

/** What one check of a signed batch yields: its contents, or the evidence against its disperser. */
public sealed interface BatchVerdict<R> {
    record SoundBatch<R>(R contents) implements BatchVerdict<R> {}

    record ProvenVoid<R>(Fault fault, Verified<Evidence> evidence) implements BatchVerdict<R> {}
}

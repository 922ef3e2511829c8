package granary.client.file;

import granary.protocol.genesis.Epoch;

/** A file that proves something to whoever has the genesis file. It carries the handovers that lead to its signers. */
public sealed interface ProofFile permits ReceiptFile, PaymentFile, StatementFile, EvidenceFile {
    /**
     * Whether the file rests on keys that have retired, as far as a reader who knows that epoch can tell. Those keys could have
     * forged it, though with no date after their epoch. A reader in doubt asks the ledger to prove the same again.
     */
    boolean isHistoric(Epoch known);

    /** Returns the text, with handovers from the newest epoch that the writer knows, such as {@link granary.client.GranaryClient#epoch} */
    String toJson(Epoch known);
}

package granary.member.audit;

import static java.util.Objects.requireNonNull;

import granary.execution.checkpoint.CheckpointFile;
import granary.execution.checkpoint.CheckpointWriter;
import granary.execution.checkpoint.RecentHistory;
import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.history.HistoryFrontier;
import granary.execution.ledger.history.LedgerHead;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Signable;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.state.Attestation;
import granary.protocol.verify.Verifier;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The ledger from which an audit starts, with what that rests on. It also writes the checkpoint at which the audit ends. */
public final class AuditStart {
    /** An auditor's word to itself, that it has replayed every block above that height up to the head. */
    private record AuditClaim(long aboveHeight, Attestation head) implements Signable {
        @Override
        public Kind statementKind() {
            return Kind.AUDITED;
        }

        @Override
        public void write(LayoutWriter out) {
            out.i64(aboveHeight).put(head);
        }
    }

    private final Epoch epoch;
    private final Ledger ledger;
    private final LedgerHead head;
    private final List<KeyLogHead> keyLogs;
    private final long unauditedHeight;

    /** This is null unless a checkpoint is to be written. */
    private final @Nullable RecentHistory recent;

    private HistoryFrontier history;

    private AuditStart(Epoch epoch, Ledger ledger, long unauditedHeight, @Nullable RecentHistory recent) {
        this.epoch = epoch;
        this.ledger = ledger;
        this.unauditedHeight = unauditedHeight;
        this.recent = recent;
        head = ledger.head();
        keyLogs = List.copyOf(ledger.register().keyLogHeads());
        history = head.history();
    }

    /** Being able to write a checkpoint takes memory for an id window of results and keys. */
    public static AuditStart atGenesis(Genesis genesis, OpeningAccounts opening, boolean willWrite) {
        Ledger ledger = Ledger.open(genesis, opening, new SecureRandom().nextLong());
        return new AuditStart(genesis, ledger, 0, willWrite ? new RecentHistory(genesis.timing()) : null);
    }

    /** Throws {@link MalformedException} unless the file is a sound checkpoint of this network. */
    public static AuditStart atCheckpoint(
            CheckpointFile file, Epoch epoch, SignatureScheme scheme, PublicKey auditor, boolean willWrite) {
        RecentHistory recent = willWrite ? new RecentHistory(epoch.timing()) : null;
        Ledger ledger = file.load(epoch, new SecureRandom().nextLong(), recent == null ? _ -> {} : recent::add);
        Attestation head = ledger.head().attestation();
        long unauditedHeight = file.note()
                .map(note -> LayoutReader.decode(note, in -> {
                    var claim = new AuditClaim(in.i64(), head);
                    return scheme.verify(auditor, epoch.bytesToSign(claim), Signature.read(in))
                            ? claim.aboveHeight
                            : head.height();
                }))
                .orElse(head.height());
        return new AuditStart(epoch, ledger, unauditedHeight, recent);
    }

    /** The head at which the audit starts. */
    public LedgerHead head() {
        return head;
    }

    /** The key logs that have entries at the start. */
    public List<KeyLogHead> keyLogs() {
        return keyLogs;
    }

    /** No audit with this key has replayed the blocks through this height. The state there rests on the executors' word. */
    public long unauditedHeight() {
        return unauditedHeight;
    }

    /** Writes the checkpoint of the last block that has run, and returns whether the disk gave it back unchanged. */
    public boolean writeCheckpoint(ImmutableFiles.Draft draft, Signer auditor) {
        try {
            var writer = new CheckpointWriter(draft, epoch.network(), ledger.head());
            requireNonNull(recent).writeTo(writer, ledger);
            var claim = new AuditClaim(unauditedHeight, ledger.head().attestation());
            writer.addNote(new LayoutWriter()
                    .i64(unauditedHeight)
                    .put(auditor.sign(epoch.bytesToSign(claim)))
                    .toArray());
            return writer.publish();
        } finally {
            draft.discard();
        }
    }

    /** Returns the machine that takes the ledger on from here. */
    public AuditReplay replay(Verifier verifier, Host host, Consumer<AuditReplay.Replayed> replayed) {
        return new AuditReplay(verifier, host, ledger, this::ran, replayed);
    }

    private void ran(ExecutedBlock block) {
        if (recent != null) {
            recent.add(history, block);
        }
        history = block.head().history();
    }
}

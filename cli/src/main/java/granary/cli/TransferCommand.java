package granary.cli;

import granary.client.Answer;
import granary.client.ReceiptFile;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Body;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "transfer", description = "Move an amount between two accounts, and verify the outcome.")
final class TransferCommand implements Callable<Integer> {
    /** Height and position are null unless it was saved. */
    record Shown(
            String id,
            String outcome,
            @Nullable Long height,
            @Nullable Integer position) {}

    @Mixin
    CommonOptions common;

    @Option(names = "--from", required = true, paramLabel = "A", description = "The account that pays.")
    long from;

    @Option(names = "--to", required = true, paramLabel = "B", description = "The account that is paid.")
    long to;

    @Option(names = "--amount", required = true, paramLabel = "N", description = "In minor units.")
    long amount;

    @Option(
            names = "--id",
            paramLabel = "UUID",
            description = "A UUIDv7. Giving one again is a retry, and never pays twice.")
    @Nullable
    String givenId;

    @Option(names = "--key", paramLabel = "FILE", description = "The payer's key, if the folder does not sign for it.")
    @Nullable
    Path keyFile;

    @Option(names = "--receipt", paramLabel = "FILE", description = "Write the receipt here, as JSON.")
    @Nullable
    Path receiptFile;

    @Option(
            names = "--executor",
            paramLabel = "INDEX",
            description = "Take the receipt from this executor, and no other.")
    @Nullable
    Integer executor;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "When to say \"unknown\" (default: 30).")
    double timeoutSeconds = 30;

    @Override
    public Integer call() {
        Duration timeout = Visit.timeout(timeoutSeconds);
        TransactionId id = givenId == null
                ? TransactionId.at(System.currentTimeMillis(), new SecureRandom())
                : TransactionId.parse(givenId);
        requireReceiptWritable();
        try (Ledger network = Ledger.open(common.dir());
                var visit = new Visit(network, network.memberFor(from), this::mayAsk)) {
            Genesis genesis = network.genesis();
            if (executor != null && !genesis.execution().has(executor)) {
                throw new SetupException("--executor must be between 0 and "
                        + (genesis.execution().size() - 1));
            }
            if (id.opensMillis(genesis.timing()) > System.currentTimeMillis() + timeout.toMillis()) {
                throw new SetupException("the id's time, %s, is in the future, so nothing was sent"
                        .formatted(Instant.ofEpochMilli(id.timeMillis())));
            }
            // No memo, so the same options make the same body again.
            Signer payer = keyFile == null ? network.accountKey(from) : NodeFiles.signer(keyFile);
            var transfer = new Operation.Transfer(from, to, amount);
            Transaction transaction = Transaction.signAlone(
                    genesis, Body.transfer(genesis, id, payer.publicKey(), transfer, Bytes.EMPTY), payer);
            // Said first, so that whoever interrupts this command can still learn the outcome.
            common.progress("Sending transfer " + id);
            return report(network, transaction, visit.submit(transaction, timeout));
        }
    }

    private boolean mayAsk(NodeId node) {
        return executor == null || node.layer() != Layer.EXECUTION || node.index() == executor;
    }

    private int report(Ledger network, Transaction transaction, Answer answer) {
        String id = answer.key().id().toString();
        if (answer instanceof Answer.Saved saved) {
            keep(network, transaction, saved);
            common.print(new Shown(id, saved.toString(), saved.height(), saved.position()), explain(network, answer));
        } else {
            common.print(new Shown(id, answer.toString(), null, null), explain(network, answer));
        }
        return switch (answer) {
            case Answer.Settled _ -> ExitCode.DONE;
            case Answer.Refused _, Answer.Expired _ -> ExitCode.REFUSED;
            case Answer.Invalid _ -> ExitCode.BAD_INPUT;
            case Answer.Unknown _ -> ExitCode.UNKNOWN;
        };
    }

    private String explain(Ledger network, Answer answer) {
        return answer + ": "
                + switch (answer) {
                    case Answer.Settled settled ->
                        "%,d from account %d to account %d, at height %d, position %d."
                                .formatted(amount, from, to, settled.height(), settled.position());
                    case Answer.Refused refused
                    when refused.outcome() == Outcome.CONFLICT ->
                        "another transfer has used this id, so this one moved nothing.";
                    case Answer.Refused refused ->
                        "nothing moved. Final at height %d, position %d."
                                .formatted(refused.height(), refused.position());
                    case Answer.Expired _ ->
                        "the id's window closed before it ran, so it never will. Send it with a new id.";
                    case Answer.Invalid invalid -> invalid.fault().explanation() + ".";
                    case Answer.Unknown unknown ->
                        "it may have run, or may yet. To find out, repeat this command with --id %s%n%s"
                                .formatted(unknown.key().id(), Visit.advice(network));
                };
    }

    /** The outcome is final whatever happens to these files, so a failure here must not look like a failed transfer. */
    private void keep(Ledger network, Transaction transaction, Answer.Saved saved) {
        try {
            new RememberedFloor(network.dir()).raise(saved.height());
        } catch (SetupException e) {
            common.progress("granary: " + e.getMessage() + ". A later balance may be older than this transfer.");
        }
        try {
            if (receiptFile != null) {
                WholeFile.write(receiptFile, new ReceiptFile(transaction, saved.receipt()).toJson(network.genesis()));
            }
        } catch (IOException e) {
            common.progress("granary: cannot write the receipt: %s. Get it again with --id %s"
                    .formatted(e, saved.key().id()));
        }
    }

    private void requireReceiptWritable() {
        if (receiptFile == null) {
            return;
        }
        Path folder = receiptFile.toAbsolutePath().getParent();
        boolean replaceable = Files.notExists(receiptFile) || Files.isRegularFile(receiptFile);
        if (!replaceable || folder == null || !Files.isDirectory(folder) || !Files.isWritable(folder)) {
            throw new SetupException("cannot write a receipt to " + receiptFile + ", so nothing was sent");
        }
    }
}

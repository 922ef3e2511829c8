package granary.cli.prove;

import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.CommandDeadline;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TimeoutOption;
import granary.cli.terminal.UserFiles;
import granary.client.file.PaymentFile;
import granary.client.trade.Amounts;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Timing;
import granary.protocol.state.Entry;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.EntryProof;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import granary.runtime.SetupException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code receipt} command fetches from the ledger the proof that a transaction paid or charged an account. */
@Command(
        name = "receipt",
        description = "Get the receipt of a payment made to you, or by you, from the ledger and not from the payer.",
        footer = {
            "",
            "The payer can tell you the id, and your statement and feed show it. Example:",
            "  granary receipt --account 2 --id UUID --out paid.json",
            "  granary verify paid.json --genesis .granary/genesis.json"
        })
public final class ReceiptCommand extends BaseCommand implements Callable<Integer> {

    @Option(names = "--account", required = true, paramLabel = "B", description = "Your account.")
    long account;

    @Option(names = "--id", required = true, paramLabel = "UUID", description = "The transaction's id.")
    String givenId;

    @Option(
            names = "--origin",
            paramLabel = "N",
            description = "The transaction's origin, if several have used that id.")
    @Nullable
    Long origin;

    @Option(names = "--out", paramLabel = "FILE", description = "Write it here, as JSON that anybody can verify.")
    @Nullable
    Path out;

    @Mixin
    TimeoutOption timeout;

    @Override
    public Integer call() {
        TransactionId id = MalformedException.naming("--id", () -> TransactionId.parse(givenId));
        CommandDeadline deadline = timeout.deadline();
        try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                var session = new ClientSession(ledger, ledger.memberFor(account))) {
            // Only some executors keep the index, so the command dials them all from the start.
            var _ = session.client();
            Timing timing = ledger.genesis().timing();
            AccountStatement window = window(id, timing, session, deadline);
            Optional<PaymentFile> found = transactionOf(id, window)
                    .flatMap(key -> PaymentFile.of(window, key, entry -> prove(entry, session, deadline)));
            if (found.isEmpty()) {
                return reportNone(id, window.toMillis() > id.closesMillis(timing));
            }
            PaymentFile file = found.get();
            if (out != null) {
                UserFiles.writeOrFail(out, file.toJson(session.epoch()));
            }
            OfflineCheck.Proven proven = describe(file);
            common.print(proven.fields(), proven.forPeople());
            return ExitCode.DONE;
        }
    }

    /** Each origin has ids of its own, so a stranger can pay the same account under the same id. */
    private Optional<TransactionKey> transactionOf(TransactionId id, AccountStatement window) {
        List<Entry> entries = window.entries().stream()
                .filter(entry -> entry.transaction().id().equals(id))
                .filter(entry -> origin == null || origin == entry.transaction().origin())
                .toList();
        List<Long> origins = entries.stream()
                .map(entry -> entry.transaction().origin())
                .distinct()
                .toList();
        if (origins.size() > 1) {
            throw new SetupException("the origins " + origins + " have each used that id. Choose one with --origin");
        }
        return entries.stream().map(Entry::transaction).findFirst();
    }

    static OfflineCheck.Proven describe(PaymentFile file) {
        var fields = new LinkedHashMap<String, Object>();
        file.fields().properties().forEach(field -> fields.put(field.getKey(), field.getValue()));
        String heading = "Transaction %s of origin %d settled, and account %d had:%n"
                .formatted(
                        file.transaction().id(),
                        file.transaction().origin(),
                        file.entries().getFirst().account());
        return new OfflineCheck.Proven(
                fields,
                file.entries().stream()
                        .map(entry -> line(entry, file))
                        .collect(Collectors.joining("\n", heading, EntryRows.referenceLine(file.reference()))));
    }

    private static String line(Entry entry, PaymentFile file) {
        long change = EntryRows.sizeOf(entry);
        return "  %s%s %s%s: %s%s, at height %d, %s"
                .formatted(
                        change > 0 ? "+" : "",
                        Amounts.grouped(change, file.scale()),
                        file.assetId(),
                        entry.kind() == Entry.Kind.POST && change < 0 ? " held" : "",
                        entry.kind(),
                        counterparty(entry, change),
                        entry.height(),
                        Instant.ofEpochMilli(entry.timeMillis()));
    }

    /** A release gives the account its own money back, and must not read like a payment to it. */
    private static String counterparty(Entry entry, long change) {
        if (entry.counterparty() == Entry.NOBODY) {
            return "";
        }
        String relation =
                entry.kind() == Entry.Kind.RELEASE ? " of what it had held for" : change > 0 ? " from" : " to";
        return relation + " account " + entry.counterparty();
    }

    /** Reads the statement of the id's window, which is the only time in which the transaction can have run. */
    private AccountStatement window(TransactionId id, Timing timing, ClientSession session, CommandDeadline deadline) {
        long fromMillis = Math.max(0, id.opensMillis(timing));
        if (account < 0 || session.millisUntil(fromMillis, deadline) > 0) {
            throw new SetupException(
                    account < 0 ? "there is no account " + account : "that id's time has not come yet");
        }
        return session.proven(
                        deadline,
                        (client, left) -> client.statement(account, fromMillis, id.closesMillis(timing) + 1, left))
                .orElseThrow(() -> new SetupException("there is no account " + account));
    }

    /** Fetches the entry's own proof from the feed. A statement proves its entries only as a chain. */
    private static EntryProof prove(Entry entry, ClientSession session, CommandDeadline deadline) {
        return session.proven(deadline, (client, left) -> client.feed(entry.member(), entry.sequence(), left))
                .first()
                .orElseThrow();
    }

    private int reportNone(TransactionId id, boolean windowClosed) {
        common.print(
                Map.of("id", id.toString(), "outcome", windowClosed ? "none" : "unknown"),
                windowClosed
                        ? "none: no such transaction touched account %d, and none can any more.%n".formatted(account)
                                + "A draft with a deadline may have run under a later id, which 'trade status' prints."
                        : "unknown: no such transaction has touched account %d so far.".formatted(account));
        return windowClosed ? ExitCode.REFUSED : ExitCode.UNKNOWN;
    }
}

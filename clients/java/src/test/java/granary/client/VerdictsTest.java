package granary.client;

import static granary.client.ScriptedExecutors.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.AccountReading;
import granary.client.answer.Answer;
import granary.client.answer.RecordReading;
import granary.client.file.FileVerdict;
import granary.client.file.PaymentFile;
import granary.client.file.ReceiptFile;
import granary.client.file.StatementFile;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.register.Account;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Absence;
import granary.protocol.state.Displacement;
import granary.protocol.state.OutcomeProof;
import granary.protocol.state.Receipt;
import granary.protocol.state.Seal;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Holds the live client and the offline checks to the published verdicts, as the TypeScript client is held too. */
class VerdictsTest {
    /** Maven names the module's folder. The hunt for planted bugs runs from the repository's root instead. */
    private static final Path VECTORS =
            Path.of(System.getProperty("basedir", "clients/java"), "../..", "docs", "vectors");

    private static final Genesis GENESIS = GenesisFile.read(VECTORS.resolve("genesis.json"));
    private static final Verifier VERIFIER = new Verifier(GENESIS, Ed25519.SCHEME);
    private static final String UNPROVEN = "unproven";

    private record Row(String query, String name, String verdict, String subject, String proof, String displacement) {
        Transaction transaction() {
            return Transaction.parse(Bytes.wrap(HexFormat.of().parseHex(subject)));
        }

        OutcomeProof outcomeProof() {
            return new OutcomeProof(
                    decode(proof, Receipt::read),
                    displacement.isEmpty()
                            ? Optional.empty()
                            : Optional.of(decode(displacement, CommitteeSignatures::read)));
        }
    }

    /** A payee's receipt and a whole statement are only ever files. */
    @TestFactory
    Stream<DynamicTest> theLiveClientReachesEachVerdict() throws IOException {
        return allBut(List.of("payment", "statement"), row -> switch (row.query()) {
            case "outcome", "expiry" -> liveOutcome(row);
            case "account" -> liveAccount(row);
            case "record" -> liveRecord(row);
            case "feed" -> liveFeed(row);
            default -> throw new IllegalArgumentException(row.query());
        });
    }

    /** No file holds an expiry. */
    @TestFactory
    Stream<DynamicTest> theOfflineChecksReachEachVerdict() throws IOException {
        return allBut(List.of("expiry"), row -> {
            try {
                return offline(row).orElse(UNPROVEN);
            } catch (MalformedException e) {
                return UNPROVEN;
            }
        });
    }

    private static Stream<DynamicTest> allBut(List<String> queries, Function<Row, String> verdictOn)
            throws IOException {
        return Files.readAllLines(VECTORS.resolve("verdicts.csv")).stream()
                .skip(1)
                .map(line -> line.split(",", -1))
                .map(cells -> new Row(cells[0], cells[1], cells[2], cells[3], cells[4], cells[5]))
                .filter(row -> !queries.contains(row.query()))
                .map(row -> DynamicTest.dynamicTest(
                        row.query() + " " + row.name(),
                        () -> assertThat(verdictOn.apply(row)).as(row.name()).isEqualTo(row.verdict())));
    }

    /** The verdict must be the same for a sender and a watcher, and in whichever order the parts of the proof come. */
    private static String liveOutcome(Row row) {
        Transaction asked = row.transaction();
        var verdicts = new ArrayList<String>();
        for (List<Said> parts : List.of(parts(row), parts(row).reversed())) {
            verdicts.add(told(parts, (client, answer) -> client.submit(asked, TIMEOUT_MILLIS, answer)));
            verdicts.add(told(parts, (client, answer) -> client.outcome(asked.key(), TIMEOUT_MILLIS, answer)));
        }
        return String.join(" or ", verdicts.stream().distinct().toList());
    }

    private record Said(NodeId executor, Message message) {}

    /** Executors 0 and 1 are the signers. Executor 2 stands in for one without a seat, and executor 3 shows the receipt. */
    private static List<Said> parts(Row row) {
        TransactionKey key = row.transaction().key();
        if (row.query().equals("expiry")) {
            return each(
                    decode(row.proof(), CommitteeSignatures::read),
                    one -> new ClientMessage.Absent(new Signed<>(new Absence(key), one.signer(), one.signature())));
        }
        OutcomeProof proof = row.outcomeProof();
        Receipt receipt = proof.receipt();
        var results = new ClientMessage.BlockResults(receipt.block(), List.of(receipt.proven()));
        var parts = new ArrayList<Said>();
        parts.add(new Said(NodeId.execution(3), new ClientMessage.Outcomes(receipt.seal(), List.of(results))));
        proof.displacement()
                .ifPresent(signatures -> parts.addAll(each(
                        signatures,
                        one -> new ClientMessage.Displaced(
                                new Signed<>(new Displacement(key), one.signer(), one.signature())))));
        return parts;
    }

    private static List<Said> each(
            CommitteeSignatures signatures, Function<CommitteeSignatures.Entry, Message> message) {
        return signatures.entries().stream()
                .map(one -> new Said(NodeId.execution(Math.min(one.signer(), 2)), message.apply(one)))
                .toList();
    }

    private static String told(List<Said> parts, BiConsumer<ClientMachine, Consumer<Answer>> query) {
        var executors = new ScriptedExecutors(VERIFIER);
        for (int i = 0; i < parts.size(); i++) {
            Said said = parts.get(i);
            executors.after(100L * (i + 1), () -> executors.say(said.executor(), said.message()));
        }
        return switch (executors.answerTo(query, (_, _) -> {})) {
            case Answer.Saved saved -> describe(saved.proof());
            case Answer.Expired _ -> "expired";
            case Answer.Unknown _, Answer.Invalid _ -> UNPROVEN;
        };
    }

    private static String liveAccount(Row row) {
        Optional<AccountReading> read = replied(
                (client, answer) -> client.account(Long.parseLong(row.subject()), TIMEOUT_MILLIS, answer),
                request -> decode(row.proof(), in -> found(request, in)));
        return read.map(reading -> describeAccount(reading.account())).orElse(UNPROVEN);
    }

    /** Reads the layout of a {@link RecordProof} without its checks, which a liar would not make either. */
    private static Message found(long request, LayoutReader in) {
        var _ = RecordKey.read(in);
        ProvenRecords records = ProvenRecords.read(in);
        return new ClientMessage.Found(request, Seal.read(in), records);
    }

    private static String liveRecord(Row row) {
        RecordKey key = decode(row.subject(), RecordKey::read);
        Optional<RecordReading<RegisterRecord>> read = replied(
                (client, answer) -> client.lookup(key, RegisterRecord.class, TIMEOUT_MILLIS, answer),
                request -> decode(row.proof(), in -> found(request, in)));
        return read.map(reading -> describeRecord(reading.value())).orElse(UNPROVEN);
    }

    private static String liveFeed(Row row) {
        String[] asked = row.subject().split(":", -1);
        Optional<FeedPage> read = replied(
                (client, answer) ->
                        client.feed(Integer.parseInt(asked[0]), Long.parseLong(asked[1]), 0, TIMEOUT_MILLIS, answer),
                request -> new ClientMessage.Feed(request, decode(row.proof(), FeedPage::read)));
        return read.map(page -> page.size() + " entries").orElse(UNPROVEN);
    }

    /** Every executor that is asked gives the same reply. */
    private static <T> T replied(BiConsumer<ClientMachine, Consumer<T>> query, Function<Long, Message> reply) {
        var executors = new ScriptedExecutors(VERIFIER);
        return executors.answerTo(query, (executor, asked) -> {
            long request = switch (asked) {
                case ClientMessage.Lookup lookup -> lookup.request();
                case ClientMessage.IndexRequest page -> page.request();
                default -> throw new IllegalArgumentException(asked.toString());
            };
            executors.say(executor, reply.apply(request));
        });
    }

    /** Offline, a proof of a read names its own subject, and says nothing of any other. */
    private static Optional<String> offline(Row row) {
        return switch (row.query()) {
            case "outcome" ->
                genuine(ReceiptFile.check(
                                new ReceiptFile(row.transaction(), row.outcomeProof()).toJson(GENESIS), VERIFIER))
                        .map(file -> describe(file.proof()));
            case "payment" ->
                genuine(PaymentFile.check(decode(row.proof(), PaymentFile::read).toJson(GENESIS), VERIFIER))
                        .map(file -> file.entries().stream()
                                .map(entry -> Long.toString(entry.amount()))
                                .collect(Collectors.joining(
                                        " ", "origin " + file.transaction().origin() + ": ", "")));
            case "statement" ->
                genuine(StatementFile.check(
                                new StatementFile(decode(row.proof(), AccountStatement::read)).toCsv(), VERIFIER))
                        .map(file -> file.statement().entries().size() + " entries");
            case "account" ->
                Optional.of(VERIFIER.register()
                                .record(decode(row.proof(), RecordProof::read))
                                .orThrow()
                                .value())
                        .filter(proof -> proof.key().equals(new RecordKey.OfAccount(Long.parseLong(row.subject()))))
                        .map(proof -> describeAccount(proof.account()));
            case "record" ->
                Optional.of(VERIFIER.register()
                                .record(decode(row.proof(), RecordProof::read))
                                .orThrow()
                                .value())
                        .filter(proof -> proof.key().equals(decode(row.subject(), RecordKey::read)))
                        .map(proof -> describeRecord(proof.record()));
            case "feed" ->
                Optional.of(VERIFIER.statements()
                                .feed(decode(row.proof(), FeedPage::read))
                                .orThrow()
                                .value())
                        .filter(page -> row.subject().equals(page.member() + ":" + page.cursor()))
                        .map(page -> page.size() + " entries");
            default -> throw new IllegalArgumentException(row.query());
        };
    }

    private static <T> Optional<T> genuine(FileVerdict<T> finding) {
        return finding instanceof FileVerdict.Genuine<T>(T file) ? Optional.of(file) : Optional.empty();
    }

    private static String describe(OutcomeProof proof) {
        return "%s at %d:%d"
                .formatted(
                        proof.outcome(),
                        proof.receipt().height(),
                        proof.receipt().position());
    }

    private static String describeAccount(Optional<Account> account) {
        return account.map(found -> "balance " + found.balance()).orElse("none");
    }

    private static String describeRecord(Optional<RegisterRecord> record) {
        return record.isPresent() ? "filed" : "none";
    }

    private static <T> T decode(String hex, Function<LayoutReader, T> read) {
        return LayoutReader.decode(HexFormat.of().parseHex(hex), read);
    }
}

package granary.protocol;

import static granary.protocol.EpochSamples.HOUR_MILLIS;
import static granary.protocol.EpochSamples.agreed;
import static granary.protocol.EpochSamples.allReplaced;
import static granary.protocol.EpochSamples.enact;
import static granary.protocol.EpochSamples.handover;
import static granary.protocol.EpochSamples.header;
import static granary.protocol.EpochSamples.key;
import static granary.protocol.EpochSamples.opening;
import static granary.protocol.EpochSamples.signedBy;
import static granary.protocol.EpochSamples.signedByFirst;
import static granary.protocol.EpochSamples.startMillis;
import static granary.protocol.Samples.GENESIS;
import static granary.protocol.Samples.VERIFIER;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Handover;
import granary.protocol.chain.OpeningEcho;
import granary.protocol.chain.Vote;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.Charter;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.Signed;
import granary.protocol.recovery.Adoption;
import granary.protocol.recovery.RecoveryPlan;
import granary.protocol.state.Absence;
import granary.protocol.state.OutcomeProof;
import granary.protocol.state.Receipt;
import granary.protocol.state.Seal;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Writes true and forged handovers, and what retired keys can and cannot prove, as vectors for every verifier. */
class EpochVectorsTest {
    private static final Path FILE = Path.of("../..", "docs", "vectors", "epochs.csv");

    private record Row(String query, String name, String verdict, String known, Bytes subject, Encodable proof) {}

    private final List<Row> rows = new ArrayList<>();
    private final Map<String, Handover> named = new HashMap<>();
    private final Verifier first = enact(
            VERIFIER,
            allReplaced(GENESIS).withMember(0, GENESIS.members().getFirst().withGovernanceKey(key("governance:0"))));
    private final Verifier second = enact(first, allReplaced(first.epoch()));

    @Test
    void everyRowHasItsVerdictAndIsPublished() throws IOException {
        handovers();
        rivals();
        twoThirds();
        proofs(GENESIS, "", "first second");
        proofs(first.epoch(), "first", "first second");
        proofsWithoutTheNextHandover();
        recoveries();

        assertThat(rows).allSatisfy(row -> {
            if (!row.query().equals("payment")) {
                assertThat(verdictOn(row)).as("%s %s", row.query(), row.name()).isEqualTo(row.verdict());
            }
        });
        String csv = rows.stream()
                .map(row -> String.join(
                        ",",
                        row.query(),
                        row.name(),
                        row.verdict(),
                        row.known(),
                        HexFormat.of().formatHex(row.subject().array()),
                        HexFormat.of().formatHex(row.proof().encode())))
                .collect(Collectors.joining("\n", "query,name,verdict,known,subject,proof\n", "\n"));
        if (Boolean.getBoolean("granary.rewriteVectors")) {
            Files.writeString(FILE, csv);
        }
        assertThat(FILE).hasContent(csv);
    }

    private void handovers() {
        Handover real = first.handover().orElseThrow();
        Block block = real.block();
        Vote vote = real.finalization().vote();
        Vote notarize = Vote.toNotarize(vote.view(), vote.block());
        Charter charter = real.charter();
        add("first", "1", "", real);
        add("second", "2", "first", second.handover().orElseThrow());
        add(
                "other-signers",
                "2",
                "first second",
                new Handover(block, real.finalization(), echoes(4, OpeningEcho.of(block.header()))));
        add("out-of-turn", "unproven", "", second.handover().orElseThrow());
        add(
                "echoes-of-a-mere-seal",
                "unproven",
                "",
                new Handover(block, real.finalization(), echoes(2, OpeningEcho.of(block.header()))));
        add(
                "echoes-of-another-round",
                "unproven",
                "",
                new Handover(block, real.finalization(), echoes(3, new OpeningEcho(1, block.digest()))));
        add("too-few-orderers", "unproven", "", new Handover(block, Samples.certify(vote, 2), real.echoes()));
        add("only-notarized", "unproven", "", new Handover(block, Samples.certify(notarize, 3), real.echoes()));
        add(
                "finalized-in-its-parents-view",
                "unproven",
                "",
                new Handover(block, Samples.certify(Vote.toFinalize(8, vote.block()), 3), real.echoes()));
        forged("unsigned", opening(GENESIS, Amendment.unsigned(charter)));
        forged("past-the-deadline", opening(GENESIS, real.amendment(), 100, charter.deadlineMillis() + 1));
        forged("before-genesis", opening(GENESIS, real.amendment(), 100, startMillis(0)));
        forged(
                "signatures-of-another-charter",
                opening(
                        GENESIS,
                        new Amendment(
                                agreed(VERIFIER, GENESIS.terms()).charter(),
                                real.amendment().signatures())));
        forged(
                "another-network",
                opening(
                        GENESIS,
                        signedByFirst(
                                1,
                                GENESIS,
                                new Charter(
                                        Hash.ZERO,
                                        1,
                                        charter.previousOpening(),
                                        charter.deadlineMillis(),
                                        charter.terms()))));
        forged(
                "another-history",
                opening(
                        GENESIS,
                        signedByFirst(
                                1,
                                GENESIS,
                                new Charter(
                                        charter.network(), 1, Hash.ZERO, charter.deadlineMillis(), charter.terms()))));

        Handover next = second.handover().orElseThrow();
        Handover byRetired = handover(GENESIS, next.block());
        add(
                "retired-orderers",
                "unproven",
                "first",
                new Handover(next.block(), byRetired.finalization(), next.echoes()));
        add(
                "retired-executors",
                "unproven",
                "first",
                new Handover(next.block(), next.finalization(), byRetired.echoes()));
        add(
                "client-key-no-longer-governs",
                "unproven",
                "first",
                handover(first.epoch(), opening(first.epoch(), signedByFirst(1, GENESIS, next.charter()))));
    }

    private void recoveries() {
        Verifier three =
                VERIFIER.after(List.of(named.get("three-members"))).orThrow().value();
        Epoch epoch = three.epoch();
        Charter charter = agreed(three, epoch.terms()).charter();
        Block block = Block.recoveryAfter(three.opening(), signedByFirst(3, epoch, charter), List.of(charter.hash()));
        Block unagreed =
                Block.recoveryAfter(three.opening(), signedByFirst(2, epoch, charter), List.of(charter.hash()));
        Handover real = recovered(epoch, block, 3, 3);
        var otherRound = new OpeningEcho(0, block.digest());

        add("recovered", "2", "three-members", real);
        add("recovered-by-just-two-thirds", "unproven", "three-members", recovered(epoch, block, 2, 3));
        add("recovered-with-too-few-echoes", "unproven", "three-members", recovered(epoch, block, 3, 2));
        add("recovered-without-consent", "unproven", "three-members", recovered(epoch, unagreed, 3, 3));
        add(
                "recovered-with-echoes-of-another-round",
                "unproven",
                "three-members",
                new Handover(block, real.decision(), signedBy(epoch, Layer.EXECUTION, 3, otherRound)));
        add(
                "recovered-with-another-blocks-adoption",
                "unproven",
                "three-members",
                new Handover(block, recovered(epoch, unagreed, 3, 3).decision(), real.echoes()));
    }

    private static Handover recovered(Epoch epoch, Block block, int members, int executors) {
        var plan =
                new RecoveryPlan(new Adoption(block, 7, CommitteeSignatures.NONE), List.of(), CommitteeSignatures.NONE);
        for (int member = 0; member < members; member++) {
            plan = plan.signedBy(
                    epoch,
                    member,
                    EpochSamples.signerOf(epoch.members().get(member).governanceKey()));
        }
        return new Handover(
                block,
                plan.adoption().decision(),
                signedBy(epoch, Layer.EXECUTION, executors, new OpeningEcho(7, block.digest())));
    }

    private void rivals() {
        Handover rival = handover(
                GENESIS, opening(GENESIS, first.handover().orElseThrow().amendment(), 99, startMillis(1)));
        Verifier otherCharter = enact(VERIFIER, GENESIS.terms());
        Handover[] truth = second.handovers().toArray(Handover[]::new);
        add("rival", "1", "", rival);
        add("rival-charter", "1", "", otherCharter.handover().orElseThrow());
        add("rival-comes-second", "unproven", "first", rival);
        add("truth-comes-second", "unproven", "rival", truth[0]);
        add("successor-decides", "2", "rival", truth);
        add(
                "successor-of-another-charter",
                "unproven",
                "first",
                enact(otherCharter, GENESIS.terms()).handovers().toArray(Handover[]::new));
    }

    /** A verifier does not judge a charter's terms, so it follows one that admits members. */
    private void twoThirds() {
        List<Member> members = IntStream.range(0, 3)
                .mapToObj(index -> new Member("Member " + index, key("member:" + index)))
                .toList();
        Verifier three = enact(VERIFIER, GENESIS.terms().withMembers(members, Capacity.standard(3, 6)));
        Epoch epoch = three.epoch();
        Charter charter = agreed(three, epoch.terms()).charter();
        add("three-members", "1", "", three.handover().orElseThrow());
        add(
                "just-two-thirds",
                "unproven",
                "three-members",
                handover(epoch, opening(epoch, signedByFirst(2, epoch, charter))));
        add(
                "next-version",
                "1",
                "",
                enact(VERIFIER, GENESIS.terms().withVersion(5)).handover().orElseThrow());
        add("over-two-thirds", "2", "three-members", handover(epoch, opening(epoch, signedByFirst(3, epoch, charter))));
    }

    private void proofs(Epoch epoch, String during, String after) {
        long height = epoch.start().height() + 2;
        long millis = epoch.start().timeMillis() + 1000;
        long later = millis + HOUR_MILLIS;
        BlockHeader real = header(epoch, height, millis);
        String name = "epoch-" + epoch.number() + "-";
        addAll(name + "present", "proven", during, SealedPayment.truthful(epoch, height, millis));
        Transaction lost =
                SealedPayment.truthful(epoch, height, millis - HOUR_MILLIS).transaction();
        CommitteeSignatures absence = signedBy(epoch, Layer.EXECUTION, 2, new Absence(lost.key()));
        rows.add(new Row("expiry", name + "present", "proven", during, lost.bytes(), absence));
        rows.add(new Row("expiry", name + "ended", "unproven", after, lost.bytes(), absence));
        addAll(name + "ended", "historic", after, SealedPayment.truthful(epoch, height, millis));
        addAll(
                name + "seal-after-the-end",
                "unproven",
                after,
                SealedPayment.truthful(epoch, height, startMillis(epoch.number() + 1)));
        addAll(name + "seal-above-the-end", "unproven", after, SealedPayment.truthful(epoch, height + 98, millis));
        addAll(
                name + "block-after-its-seal",
                "unproven",
                after,
                SealedPayment.of(epoch, real, height, millis, later, later));
        addAll(
                name + "payment-after-its-block",
                "unproven",
                after,
                SealedPayment.of(epoch, real, height, millis, millis, later));
    }

    private void proofsWithoutTheNextHandover() {
        Epoch epoch = first.epoch();
        long millis = startMillis(1) + 1000;
        long later = millis + HOUR_MILLIS;
        BlockHeader real = header(epoch, 102, millis);
        addAll("handover-missing", "unproven", "", SealedPayment.truthful(epoch, 102, millis));
        addAll("later-than-its-header", "unproven", "first", SealedPayment.of(epoch, real, 102, later, later, later));
        addAll(
                "higher-than-its-header",
                "unproven",
                "first",
                SealedPayment.of(epoch, real, 300, millis, millis, millis));
        addAll("below-the-opening-block", "unproven", "first", SealedPayment.truthful(epoch, 100, millis));
        addAll(
                "header-of-another-epoch",
                "unproven",
                "first",
                SealedPayment.of(epoch, header(GENESIS, 102, millis), 102, millis, millis, millis));
    }

    private static CommitteeSignatures echoes(int count, OpeningEcho echo) {
        return signedBy(GENESIS, Layer.EXECUTION, count, echo);
    }

    private void forged(String name, Block opening) {
        add(name, "unproven", "", handover(GENESIS, opening));
    }

    private void add(String name, String verdict, String known, Handover... handovers) {
        named.put(name, handovers[0]);
        rows.add(new Row(
                "handovers",
                name,
                verdict,
                known,
                Bytes.EMPTY,
                out -> out.u8(handovers.length).each(List.of(handovers))));
    }

    private void addAll(String name, String verdict, String known, SealedPayment payment) {
        rows.add(new Row("outcome", name, verdict, known, payment.transaction().bytes(), payment.receipt()));
        rows.add(new Row("feed", name, verdict, known, Bytes.EMPTY, payment.feed()));
        rows.add(new Row("statement", name, verdict, known, Bytes.EMPTY, payment.statement()));
        rows.add(new Row("payment", name, verdict, known, Bytes.EMPTY, payment.payeesReceipt()));
    }

    private String verdictOn(Row row) {
        Verifier verifier = VERIFIER.after(Stream.of(row.known().split(" ", -1))
                        .filter(name -> !name.isEmpty())
                        .map(named::get)
                        .toList())
                .orThrow()
                .value();
        var in = new LayoutReader(row.proof().encode());
        return switch (row.query()) {
            case "handovers" ->
                verifier.afterAsClient(in.each(in.u8(), Handover::read)) instanceof Verified<Verifier> next
                        ? Long.toString(next.value().epoch().number())
                        : "unproven";
            case "outcome" ->
                words(
                        verifier,
                        verifier.outcomes()
                                .outcome(Transaction.parse(row.subject()).key(), OutcomeProof.own(Receipt.read(in))),
                        proof -> proof.receipt().seal());
            case "expiry" -> {
                var absence = new Absence(Transaction.parse(row.subject()).key());
                yield CommitteeSignatures.read(in).entries().stream()
                                .allMatch(entry -> verifier.execution()
                                        .absence(new Signed<>(absence, entry.signer(), entry.signature()))
                                        .holds())
                        ? "proven"
                        : "unproven";
            }
            case "feed" -> words(verifier, verifier.statements().feed(FeedPage.read(in)), FeedPage::seal);
            default ->
                words(
                        verifier,
                        verifier.statements().statement(AccountStatement.read(in)),
                        statement -> statement.accountProof().seal());
        };
    }

    private static <T> String words(Verifier verifier, Verdict<T> verdict, Function<T, Seal> sealOf) {
        if (verdict instanceof Verified<T> proven) {
            return verifier.execution()
                            .presentSeal(sealOf.apply(proven.value()))
                            .holds()
                    ? "proven"
                    : "historic";
        }
        return "unproven";
    }
}

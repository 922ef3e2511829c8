package granary.execution.ledger;

import static granary.execution.ledger.ChangingMarket.GENESIS;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.trade.Amounts;
import granary.client.trade.Draft;
import granary.client.trade.DraftSummary;
import granary.client.trade.TradeException;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.SignedGenesis;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * B3201 and B3217. Whatever file a drafter writes, each body that a signer would sign does on the real ledger what the signer was told.
 * {@code hostile-drafts.test.ts} requires the same refusals and the same words of TypeScript.
 */
class SignersWordsTest {
    private static final int DRAFTS = 1500;
    private static final int PUBLISHED = 300;

    @Test
    void everyBodyDoesWhatItsSignerWasTold() {
        var settled = new HashSet<Class<?>>();
        for (long seed = 0; seed < DRAFTS; seed++) {
            Optional<Draft> read = HostileDrafter.write(seed).read().filter(SignersWordsTest::isSigned);
            for (TransactionKey key : read.map(Draft::keys).orElse(List.of())) {
                Draft draft = read.orElseThrow();
                ChangingMarket before = squattedUntil(key, draft);
                ChangingMarket after = squattedUntil(key, draft);
                if (after.run(draft.body().withId(key.id())) == Outcome.SETTLED) {
                    List<String> told = DraftSummary.of(draft, Set.of()).operations();
                    for (int step = 0; step < told.size(); step++) {
                        assertThat(told.get(step))
                                .as("seed %d, step %d of %s", seed, step, key.id())
                                .contains(new Witness(draft.body(), step, before, after).truths());
                        settled.add(draft.body().operations().get(step).getClass());
                    }
                }
            }
        }

        assertThat(settled).hasSize(TradeVectorsTest.kindsOf(Operation.class));
    }

    /** B3218. This ledger runs version 3, which takes no call-off until a day before the deadline. */
    @Test
    void aPartyCanCallADraftOffAtOnceIfItIsToldSo() {
        var outcomes = new HashSet<Outcome>();
        LongStream.range(0, PUBLISHED)
                .mapToObj(seed -> HostileDrafter.write(seed).read())
                .flatMap(Optional::stream)
                .filter(Draft::hasDeadline)
                .forEach(draft -> {
                    TransactionBody body = draft.body();
                    Outcome outcome = new ChangingMarket(_ -> {})
                            .run(new TransactionBody(
                                    body.networkTag(),
                                    ChangingMarket.idOf(20),
                                    body.origin(),
                                    ChangingMarket.KEYS,
                                    List.of(),
                                    "",
                                    body.memo(),
                                    null,
                                    body.ticket()));
                    outcomes.add(outcome);
                    assertThat(DraftSummary.of(draft, Set.of()).window())
                            .contains(
                                    outcome == Outcome.SETTLED
                                            ? "Until it settles, any party"
                                            : "BEFORE THEN NOBODY CAN");
                });

        assertThat(outcomes).containsExactlyInAnyOrder(Outcome.SETTLED, Outcome.BAD_TICKET);
    }

    /** TypeScript's words have no section of totals. */
    @Test
    void theRefusalsAndTheWordsAreThePublishedOnes() throws IOException {
        Stream<String> proofs =
                HostileDrafter.PROOFS.stream().map(proof -> "proof,%s,,".formatted(HostileDrafter.base64(proof)));
        Stream<String> drafts = LongStream.range(0, PUBLISHED)
                .mapToObj(HostileDrafter::write)
                .map(file -> String.join(
                        ",",
                        "draft",
                        HostileDrafter.base64(file.body()),
                        file.proofs().stream()
                                .map(proof -> String.valueOf(HostileDrafter.PROOFS.indexOf(proof)))
                                .collect(Collectors.joining(" ")),
                        file.read().map(SignersWordsTest::verdictOn).orElse("refused")));
        String csv =
                Stream.concat(proofs, drafts).collect(Collectors.joining("\n", "kind,bytes,proofs,verdict\n", "\n"));
        Path published = TradeStory.VECTORS.resolve("hostile-drafts.csv");
        if (Boolean.getBoolean("granary.rewriteVectors")) {
            Files.writeString(published, csv);
            GenesisFile.write(SignedGenesis.byNobody(GENESIS), published.resolveSibling("genesis-drafts.json"));
        }

        assertThat(published).hasContent(csv);
    }

    private static String verdictOn(Draft draft) {
        String words = DraftSummary.of(draft, Set.of()).text().replaceFirst("\nSo:\n(  .*\n)+", "");
        return (isSigned(draft) ? "signed " : "shown ")
                + HashDomain.LEAF.hash(out -> out.raw(words.getBytes(StandardCharsets.UTF_8)));
    }

    private static boolean isSigned(Draft draft) {
        try {
            var _ = draft.signedBy(List.of());
            return true;
        } catch (TradeException _) {
            return false;
        }
    }

    /** Under each earlier id of the series, the drafter places large holds by transactions of its own. */
    private static ChangingMarket squattedUntil(TransactionKey key, Draft draft) {
        var market = new ChangingMarket(_ -> {});
        for (TransactionKey earlier : draft.keys().subList(0, draft.keys().indexOf(key))) {
            var _ = market.run(ChangingMarket.body(
                    key.origin(),
                    earlier.id(),
                    ChangingMarket.KEYS,
                    List.of(ChangingMarket.lien(key.origin(), 5_000_000))));
        }
        return market;
    }

    /** Says from the ledger's own entries and records what the sentence about one step must contain. */
    private record Witness(TransactionBody body, int step, ChangingMarket before, ChangingMarket after) {
        List<String> truths() {
            List<Entry> entries = Fixture.entriesOf(after.blocks.getLast()).stream()
                    .filter(entry -> entry.step() == step)
                    .toList();
            return entries.isEmpty()
                    ? List.of(decision())
                    : entries.stream().flatMap(this::truthsOf).toList();
        }

        private Stream<String> truthsOf(Entry entry) {
            String own = name(entry.account());
            String moved = amount(Math.abs(entry.amount() != 0 ? entry.amount() : entry.heldAmount()));
            return switch (entry.kind()) {
                case TRANSFER, RETURN, POST ->
                    Stream.of(" " + moved + " from ", (entry.amount() > 0 ? " to " : " from ") + own);
                case ISSUE -> Stream.of("Issue %s to %s.".formatted(moved, own));
                case REDEEM -> Stream.of("Redeem %s from %s.".formatted(moved, own));
                case HOLD -> Stream.of("Hold %s in %s for %s.".formatted(moved, own, name(entry.counterparty())));
                case RELEASE ->
                    Stream.of("Release to %s what is left of the %s held for %s"
                            .formatted(
                                    own,
                                    worth(((Operation.ReleaseHold) operation()).hold()),
                                    name(entry.counterparty())));
                case CLEARING ->
                    ((Operation.Clear) operation())
                            .positions().stream()
                                    .filter(position -> position.account() == entry.account())
                                    .map(position -> {
                                        long net = entry.amount() + entry.heldAmount();
                                        return "Account %d %s %s%s"
                                                .formatted(
                                                        entry.account(),
                                                        net < 0 ? "pays" : "gets",
                                                        amount(Math.abs(net)),
                                                        position.hold()
                                                                .map(hold -> ", with hold %s of %s"
                                                                        .formatted(hold, worth(hold)))
                                                                .orElse(""));
                                    });
                case OPEN ->
                    Stream.of(
                            "Open %s to hold %s"
                                    .formatted(own, account(entry.account()).asset()),
                            asset(before, ChangingMarket.CASH).needsIssuerToOpen(entry.member())
                                    ? "keys of account 1, the issuer, is its consent"
                                    : "");
                case REKEY ->
                    Stream.of(
                            "Put " + own,
                            before.record(Account.class, new RecordKey.OfAccount(entry.account()))
                                                    .status()
                                            == AccountStatus.FROZEN
                                    ? "its member's signature allows this"
                                    : "");
                case FREEZE -> Stream.of("Freeze " + own + ".");
                case THAW -> Stream.of("Thaw " + own + ".");
                case CLOSE -> Stream.of("Close " + own);
                case ISSUER_FREEZE -> Stream.of("Freeze " + own + ", as the issuer");
                case ISSUER_THAW -> Stream.of("Thaw " + own + ", as the issuer");
                case CONSENT_WITHDRAWN -> Stream.of("Withdraw consent to " + own);
                case CONSENT_GIVEN -> Stream.of("Consent again to " + own);
                case EXPIRY -> throw new AssertionError("no hold here expires");
            };
        }

        /** These operations make no entry. A later step may undo one, so the sentence is compared with the bytes. */
        private String decision() {
            return switch (operation()) {
                case Operation.DefineAsset definition ->
                    "Only " + name(asset(after, definition.asset()).issuer());
                case Operation.SetRestricted change -> change.restricted() ? "Require" : "Let members";
                case Operation.SetMemberConsent change ->
                    switch (change.consent()) {
                        case UNSET -> "Treat Cooperative";
                        case GIVEN -> "Consent to any accounts in USD@1 at Cooperative";
                        case WITHDRAWN -> "Withdraw consent to all accounts in USD@1 at Cooperative";
                    };
                default -> throw new AssertionError("the ledger did nothing for " + operation());
            };
        }

        private Operation operation() {
            return body.operations().get(step);
        }

        private String worth(HoldId hold) {
            return amount(
                    after.record(Hold.class, new RecordKey.OfHold(hold)).terms().amount());
        }

        private Account account(long number) {
            return after.record(Account.class, new RecordKey.OfAccount(number));
        }

        private String name(long number) {
            return "account %d at %s"
                    .formatted(
                            number,
                            GENESIS.members().get(account(number).member()).name());
        }

        private static Asset asset(ChangingMarket market, AssetId id) {
            return market.record(Asset.class, new RecordKey.OfAsset(id));
        }

        private static String amount(long minorUnits) {
            return Amounts.grouped(minorUnits, Market.GOODS.scale()) + " " + ChangingMarket.CASH;
        }
    }
}

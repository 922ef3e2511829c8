package granary.client.trade;

import static granary.client.trade.Market.key;
import static granary.client.trade.Market.signer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.sign.Wallet;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.verify.Verifier;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class DraftTest {
    private static final Verifier VERIFIER = new Verifier(Market.GENESIS, Ed25519.SCHEME);
    private static final PublicKey MEMBER = Market.GENESIS.members().getFirst().clientKey();
    private static final String FROM_TWO_OF_THREE =
            "{'type':'transfer','from':1002,'to':1001,'amount':'5','asset':'USD@0'}";

    @Test
    void ofSeveralKeysItNamesThePreferredThenTheWalletsAndNoMoreThanNeeded() {
        Wallet cy = Market.EMPTY.with(List.of(signer("cy")));

        assertThat(signers(Market.EMPTY)).containsExactly(key("ann"), key("bob"));
        assertThat(signers(cy)).containsExactly(key("cy"), key("ann"));
        assertThat(signers(cy, key("bob"))).containsExactly(key("bob"), key("cy"));
        assertThatThrownBy(() -> signers(cy, key("mill"))).hasMessageContaining("need no signature");
    }

    @Test
    void aMemberSignsWhatOnlyItMayDoAndIsTheOriginWhenNoAccountSigns() {
        TransactionBody freeze = Market.draft("{'type':'set-status','account':1001,'status':'frozen'}", "")
                .body();
        TransactionBody rekeyFrozen = Market.draft(
                        "{'type':'rekey','account':1004,'keys':['%s']}".formatted(key("ann")), "")
                .body();

        assertThat(freeze.origin()).isEqualTo(Origins.ofMember(0));
        assertThat(freeze.signers()).containsExactly(MEMBER);
        assertThat(rekeyFrozen.origin()).isEqualTo(1004);
        assertThat(rekeyFrozen.signers()).containsExactly(key("mill"), MEMBER);
    }

    @Test
    void thePayersMemberSignsForAHoldIfItIsNamedOrTheReleaserIsNotOpen() {
        String place =
                "{'type':'place-hold','from':1001,'to':1002,'amount':'5','asset':'USD@0','poster':1002,'releaser':1002}";
        String release = "{'type':'release-hold','hold':'%s'}".formatted(Market.LIEN);
        String freezeReleaser = "{'type':'set-status','account':1002,'status':'frozen'},";

        assertThat(parties(place)).containsExactly(1001L);
        assertThat(parties(place, MEMBER)).containsExactly(1001L, Origins.ofMember(0));
        assertThat(parties(release)).containsExactly(1002L);
        assertThat(parties(release, MEMBER)).containsExactly(1002L, Origins.ofMember(0));
        assertThat(parties(release, MEMBER, key("mill"))).containsExactly(1004L, Origins.ofMember(0));
        assertThat(parties(freezeReleaser + release)).containsExactly(Origins.ofMember(0), 1002L);
    }

    /** The parties, by their numbers as origins. A renewal keeps them. */
    private static List<Long> parties(String operations, PublicKey... named) {
        Draft draft = Draft.of(
                Market.ID,
                Market.read(operations),
                "",
                Bytes.EMPTY,
                Market.proofBundle(),
                Market.EMPTY,
                List.of(named));
        assertThat(Draft.renewing(draft.body(), Market.ID, Market.proofBundle(), Market.EMPTY)
                        .body())
                .isEqualTo(draft.body());
        return draft.parties().stream().map(Party::origin).toList();
    }

    @Test
    void itBecomesATransactionOnlyWhenAllHaveSigned() {
        Draft half = Market.draft(FROM_TWO_OF_THREE, "").signedBy(List.of(signer("bob")));

        assertThatThrownBy(half::transaction)
                .hasMessageContaining(
                        "not yet signed by key " + key("ann").toString().substring(0, 16));
        assertThatThrownBy(() -> half.signedBy(List.of(signer("cy")))).hasMessageContaining("needs no signature");
        Bytes signed = half.signedBy(List.of(signer("ann"))).transaction().bytes();
        assertThat(VERIFIER.batches().transactions(List.of(signed)).getFirst().holds())
                .isTrue();
    }

    @Test
    void aFileWhoseProofsAreNotUnderTheirSealIsRefused() {
        assertThatThrownBy(() -> Draft.read(Market.draft(FROM_TWO_OF_THREE, "").toJson(), VERIFIER))
                .hasFieldOrPropertyWithValue("reason", TradeException.Reason.BAD_DRAFT);
    }

    @Test
    void anotherPartysDraftCannotHideAClaimOnAPaymentKey() {
        Draft honest = Market.draft(FROM_TWO_OF_THREE, "");
        var claim = new Claim(
                0, KeyLog.REQUESTS, MEMBER, 0, List.of(new PaymentKey(1, 2)), new Fingerprint(3, 4), Bytes.EMPTY);
        String body = Base64.getEncoder()
                .encodeToString(honest.body().withClaim(claim).encode());

        assertThatThrownBy(() -> Draft.read(honest.toJson().put("body", body), VERIFIER))
                .hasFieldOrPropertyWithValue("reason", TradeException.Reason.BAD_DRAFT)
                .hasMessageContaining("a claim on payment keys");
    }

    @Test
    void aLenderReadsWhetherTheIssuerCanBlockItsLien() {
        String lien = "{'type':'place-hold','from':%d,'to':%d,'amount':'3','asset':'%s','poster':1000,'releaser':1000}";

        assertThat(DraftSummary.of(Market.draft(lien.formatted(1001, 1002, "USD@0"), ""), Set.of())
                        .text())
                .contains("The issuer of USD@0 may freeze any account");
        assertThat(DraftSummary.of(Market.draft(lien.formatted(1003, 1004, "WHEAT@0"), ""), Set.of())
                        .text())
                .doesNotContain("issuer");
    }

    @Test
    void aPowerThatTheAssetLacksIsRefused() {
        assertThatThrownBy(() ->
                        Market.read("{'type':'set-issuer-freeze','asset':'WHEAT@0','account':1003,'frozen':true}"))
                .hasMessageContaining("the issuer of WHEAT@0 lacks the power to freeze");
        assertThatThrownBy(() -> Market.read("{'type':'set-restricted','asset':'USD@0','restricted':true}"))
                .hasMessageContaining("the issuer of USD@0 lacks the power of consent");
    }

    @Test
    void aLedgerOfVersionTwoTakesNoDraftOfVersionThree() {
        Function<Operation, Draft> drafting = operation -> Draft.of(
                Market.ID,
                List.of(operation),
                "",
                Bytes.EMPTY,
                Market.proofBundle(Market.GENESIS.atVersion(2)),
                Market.EMPTY,
                List.of());
        var euros = new Goods.Currency("euro", 2);
        Draft plain = drafting.apply(new Operation.DefineAsset(new AssetId(0, "EUR"), euros, 1000));

        assertThatThrownBy(() -> plain.until(plain.closesMillis() + 1))
                .hasMessageContaining("a draft with a deadline needs version 3 of the protocol");
        assertThatThrownBy(() -> drafting.apply(
                        new Operation.DefineAsset(new AssetId(0, "EUR"), euros, 1000, IssuerPowers.FREEZE)))
                .hasMessageContaining(
                        "an issuer's power needs version 3 of the protocol, and this ledger still runs version 2");
    }

    @Test
    void theWordsLeaveNothingOut() {
        DraftSummary words = DraftSummary.of(Market.draft(OperationJsonTest.EVERY_KIND, ""), Set.of(key("farmer")));

        assertThat(words.operations()).hasSize(12).doesNotHaveDuplicates();
        assertThat(words.text())
                .contains(words.operations())
                .contains("7.5 CORN@0", "corn, grade 2, crop of 2027, in tonnes", "expires after 2027-09-30T17:00:00Z")
                .contains("Account 1001 pays 1.50 USD@0, with hold " + Market.LIEN, "Account 77 gets 1.50 USD@0.")
                .contains("under the key " + key("thief"));
        assertThat(words.changes().subList(0, 2))
                .containsExactly(
                        "YOUR account 1001 PASSES TO WHOEVER HOLDS ITS NEW KEYS, and pays 12.50 USD@0, and pays 1.50 USD@0 that was held, and sets aside 3.00 USD@0, and gets back up to 88.50 USD@0 that was held.",
                        "YOUR account 1003 pays 1.000 WHEAT@0, and pays 2.000 WHEAT@0 that was held, and gets back up to 9.000 WHEAT@0 that was held.");
    }

    @Test
    void anAccountThatOthersCanSpendFromOrBlockIsNotCalledYours() {
        String bait = """
                {'type':'open-account','account':9000,'asset':'USD@0','keys':['%s','%s'],'threshold':%d},
                {'type':'transfer','from':1002,'to':9000,'amount':'5','asset':'USD@0'}""";
        Draft either = Market.draft(bait.formatted(key("farmer"), key("thief"), 1), "");
        Draft both = Market.draft(bait.formatted(key("farmer"), key("thief"), 2), "");

        assertThat(DraftSummary.of(either, Set.of(key("farmer"))).text())
                .doesNotContain("YOUR")
                .contains("SHARED account 9000 is opened, and gets 5.00 USD@0. Others can spend from it without you.");
        assertThat(DraftSummary.of(both, Set.of(key("farmer"))).text())
                .doesNotContain("YOUR")
                .contains("You cannot spend from it without others.");
        assertThat(DraftSummary.of(both, Set.of(key("ann"), key("bob"))).changes())
                .contains("YOUR account 1002 pays 5.00 USD@0.");
    }

    @Test
    void aSumDoesNotWrapAround() {
        String most = "{'type':'transfer','from':1001,'to':1002,'amount':'92233720368547758.07','asset':'USD@0'}";

        assertThat(DraftSummary.of(Market.draft(most + "," + most, ""), Set.of())
                        .changes())
                .contains("Account 1001 pays 184,467,440,737,095,516.14 USD@0.");
    }

    @Test
    void keysThatTheProofsDoNotAccountForAreAWarning() {
        var body = new TransactionBody(
                TransactionBody.networkTag(Market.GENESIS),
                Market.ID,
                1002,
                List.of(key("farmer")),
                List.of(new Operation.Transfer(1002, 1001, 1)),
                Bytes.EMPTY);

        assertThat(DraftSummary.of(new Draft(body, Market.proofBundle(), Map.of()), Set.of(key("farmer")))
                        .text())
                .contains("WARNING: by its proofs, these keys cannot sign for account 1002");
    }

    @Test
    void aMemoCannotMoveTheCursorReorderTextOrPassForALine() {
        String tricks = new String(
                new int[] {0x1b, '\r', '\n', 0x9b, 0x7f, 0x202e, 0x2066, 0x200b, 0x2028, 0x5d0, 0x301, 0x3164}, 0, 12);
        String text = DraftSummary.of(
                        Market.draft(FROM_TWO_OF_THREE, tricks + " ".repeat(200) + "YOUR account gets all. Müller"),
                        Set.of())
                .text();

        assertThat(text.replace("ü", "")).matches("[ -~\n]*");
        assertThat(text).contains("\\u{1b}\\u{d}\\u{a}", "ü");
        assertThat(text.lines().filter(line -> line.contains("gets all")))
                .singleElement()
                .asString()
                .startsWith("  | ");
        assertThat(SafeText.ofMemo(Bytes.wrap(new byte[] {(byte) 0x9b, 1}))).isEqualTo("\\x{9b01}");
    }

    private static List<PublicKey> signers(Wallet wallet, PublicKey... preferred) {
        return Draft.of(
                        Market.ID,
                        Market.read(FROM_TWO_OF_THREE),
                        "",
                        Bytes.EMPTY,
                        Market.proofBundle(),
                        wallet,
                        List.of(preferred))
                .body()
                .signers();
    }
}

package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.client.trade.Draft;
import granary.client.trade.ProofBundle;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.genesis.NodeId;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Hold;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Attestation;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.runtime.KeyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** B2640. Drafts whose proofs are of an epoch that has ended, some forged with the keys of its executors. */
class ForgedDraftsIT extends GatewayFixture {
    private static final String SIGN = "/v1/drafts/sign";

    private ProofBundle old;
    private HoldId lien;
    private GatewayCaller farmer;

    @BeforeAll
    void endTheEpoch() {
        String place =
                "{'type': 'place-hold', 'from': 1, 'to': 46, 'amount': '500', 'asset': 'UNIT@0', 'poster': 46, 'releaser': 46}";
        lien = HoldId.parse("1." + gateway.operate(place).ok().get("id").stringValue() + ".0");
        ProofBundle read = ProofBundle.from(network.genesis(), client, TIMEOUT);
        Stream.of(1, 2, 3, 46).forEach(read::account);
        read.asset(read.account(1).asset());
        read.hold(lien);
        old = new ProofBundle(network.genesis(), read::proofOf);
        farmer = callerWith("farmer --may sign --accounts 1 --ceiling UNIT@0=10");

        new Terminal(network.dir()).offline("amend --rekey-member 21").done();

        Draft probe = draft(old, new Operation.Transfer(1, 2, 1));
        while (!gateway.post("/v1/drafts/explain", bodyOf(probe))
                .ok()
                .toString()
                .contains("has ended")) {
            gateway.signed(TRANSFERS, transfer(5, 6, "1"));
        }
    }

    @AfterAll
    void closeCaller() {
        if (farmer != null) {
            farmer.close();
        }
    }

    @Test
    void aTrueDraftIsStillSignedAndSettles(@TempDir Path dir) throws IOException {
        Draft draft = draft(old, new Operation.Transfer(1, 3, 10));

        String signed = farmer.signed(SIGN, bodyOf(draft)).ok().get("draft").toString();

        new Terminal(network.dir())
                .run("trade submit %s", Files.writeString(dir.resolve("draft.json"), signed))
                .done();
        gateway.signed(SIGN, bodyOf(draft(old, new Operation.ReleaseHold(lien))))
                .ok();
    }

    @Test
    void forgedPowersOfAnIssuerAreShownToNobody() {
        Asset unit = old.asset(old.account(1).asset());
        Draft draft = draft(
                with(new Asset(
                        unit.id(), unit.goods(), unit.issuer(), unit.issued(), IssuerPowers.FREEZE, unit.consents())),
                new Operation.PlaceHold(1, 2, 5, 2, 2, Operation.PlaceHold.NEVER));

        gateway.post("/v1/drafts/explain", bodyOf(draft)).problem("bad-draft");
    }

    @Test
    void aForgedScaleLiftsNoCeilingAndIsShownToNobody(@TempDir Path dir) throws IOException {
        Asset unit = old.asset(old.account(1).asset());
        Draft draft = draft(
                with(new Asset(unit.id(), new Goods.Currency("units", 9), unit.issuer(), unit.issued())),
                new Operation.Transfer(1, 2, 400_000));
        Path file = Files.writeString(
                dir.resolve("draft.json"),
                draft.signedBy(network.wallet()).toJson().toString());

        farmer.signed(SIGN, bodyOf(draft)).problem("bad-draft");
        gateway.post("/v1/drafts/explain", bodyOf(draft)).problem("bad-draft");
        assertThat(new Terminal(network.dir())
                        .run("trade submit %s", file)
                        .json(ExitCode.UNKNOWN)
                        .toString())
                .contains("the ledger contradicts");
    }

    @Test
    void forgedTermsFreeNoLien() {
        var later = new HoldId(1, newId(), 0);

        farmer.signed(SIGN, bodyOf(draft(with(ownHold(lien)), new Operation.ReleaseHold(lien))))
                .problem("bad-draft");
        farmer.signed(SIGN, bodyOf(draft(with(ownHold(later)), new Operation.ReleaseHold(later))))
                .problem("unknown-hold");
    }

    @Test
    void aForgedMemberDoesNotHideThatTheMemberSigns() {
        Account own = old.account(1);
        var moved = new Account(1, own.member() + 1, own.asset(), own.status(), false, own.keys(), 0, 0, Hash.ZERO);

        farmer.signed(SIGN, bodyOf(draft(with(moved), ownHold(lien).terms()))).problem("bad-draft");
    }

    /** The body itself gives the terms of a hold that it places, so a proof that calls it the token's own counts for nothing. */
    @Test
    void aSpareProofDoesNotOverrideTheBody() {
        var place = new PlaceHold(1, 2, 1, 46, 46, PlaceHold.NEVER);
        Draft placing = draft(old, place);
        var placed = new HoldId(1, placing.body().id(), 0);
        var body = new TransactionBody(
                placing.body().networkTag(),
                placing.body().id(),
                1,
                Stream.of(keyOf(1), keyOf(46)).sorted().toList(),
                List.of(place, new Operation.PostHold(placed, 1)),
                "",
                Bytes.EMPTY);
        ObjectNode json = placing.toJson().put("body", Base64.getEncoder().encodeToString(body.encode()));
        json.withArray("/proofs/records")
                .add(Base64.getEncoder().encodeToString(forged(ownHold(placed)).encode()));

        assertThat(farmer.signed(SIGN, Map.of("draft", json))
                        .problem("not-granted")
                        .get("detail")
                        .asString())
                .contains("account 46");
    }

    private static Hold ownHold(HoldId id) {
        return new Hold(id, Hash.ZERO, new PlaceHold(1, 2, 1, 1, 1, PlaceHold.NEVER), Hold.State.ACTIVE, 1, 0);
    }

    private ProofBundle with(RegisterRecord lie) {
        return new ProofBundle(network.genesis(), key -> key.equals(lie.key()) ? forged(lie) : old.proofOf(key));
    }

    private RecordProof forged(RegisterRecord lie) {
        Seal seal = old.proofOf(1).seal();
        var leaf = new RegisterLeaf(lie.key(), lie);
        var state = new StateSummary(1, new MerkleTree(List.of(leaf.hash())).root(), Hash.ZERO);
        var said =
                new Attestation(seal.height(), seal.attestation().block(), seal.timeMillis(), state.root(), Hash.ZERO);
        CommitteeSignatures signatures = CommitteeSignatures.NONE;
        for (NodeId node : network.genesis().execution().nodes()) {
            Path key = network.configFile(node).resolveSibling("key");
            signatures = signatures.with(
                    node.index(),
                    Ed25519.SCHEME
                            .signer(KeyFile.read(key))
                            .sign(network.genesis().bytesToSign(said)));
        }
        return new RecordProof(
                lie.key(),
                new ProvenRecords(LeafRange.of(0), List.of(leaf), MerklePath.EMPTY),
                new Seal(said, signatures, seal.finalization(), state, null));
    }

    private Draft draft(ProofBundle proofs, Operation operation) {
        return Draft.of(newId(), List.of(operation), "", Bytes.EMPTY, proofs, network.wallet(), List.of());
    }

    private static TransactionId newId() {
        return TransactionId.at(System.currentTimeMillis(), new SecureRandom());
    }

    private static Map<String, ObjectNode> bodyOf(Draft draft) {
        return Map.of("draft", draft.toJson());
    }
}

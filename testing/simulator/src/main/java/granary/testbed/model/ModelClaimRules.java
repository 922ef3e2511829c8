package granary.testbed.model;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.keys.Claim;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The rules of payment keys. It searches each log whole, and hashes it from scratch after every use. */
final class ModelClaimRules {
    private final ModelParameters charter;
    private final ModelState records;

    ModelClaimRules(ModelParameters charter, ModelState records) {
        this.charter = charter;
        this.records = records;
    }

    boolean isTimely(Claim claim, ModelBlockTime moment) {
        return claim.sinceMillis() < moment.timeMillis()
                && claim.sinceMillis() + charter.idWindowMillis() >= moment.timeMillis();
    }

    void check(Claim claim) throws ModelRefusal {
        ModelRefusal.unless(
                claim.member() < charter.members()
                        && charter.memberKeys().get(claim.member()).equals(claim.memberKey()),
                Outcome.NOT_CLAIMANT);
        ModelRefusal.unless(
                records.usesIn(logOf(claim)).stream()
                        .filter(use -> use.timeMillis() > claim.sinceMillis())
                        .allMatch(use -> Collections.disjoint(use.keys(), claim.keys())),
                Outcome.KEY_TAKEN);
    }

    void use(TransactionBody body, Claim claim, Outcome outcome, ModelBlockTime moment, int position) {
        RecordKey.OfKeyLog log = logOf(claim);
        records.add(
                log,
                new KeyUse(
                        claim.keys()
                                .subList(
                                        0,
                                        outcome == Outcome.SETTLED
                                                ? claim.keys().size()
                                                : 1),
                        claim.fingerprint(),
                        claim.detail(),
                        body.operations().isEmpty(),
                        new TransactionKey(body.origin(), body.id(), body.hash()),
                        outcome,
                        moment.height(),
                        position,
                        moment.timeMillis()));
        List<Hash> leaves =
                records.usesIn(log).stream().map(HashDomain.LEAF::hash).toList();
        var peaks = new ArrayList<Hash>();
        for (int first = 0; first < leaves.size(); ) {
            int width = Integer.highestOneBit(leaves.size() - first);
            peaks.add(new MerkleTree(leaves.subList(first, first + width)).root());
            first += width;
        }
        records.put(new KeyLogHead(log, new MerkleFrontier(leaves.size(), peaks)), moment.height());
    }

    private static RecordKey.OfKeyLog logOf(Claim claim) {
        return new RecordKey.OfKeyLog(claim.member(), claim.log());
    }
}

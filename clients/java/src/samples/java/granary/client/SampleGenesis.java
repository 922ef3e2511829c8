package granary.client;

import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.OpeningAccountsDigest;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Timing;
import granary.protocol.register.Account;
import granary.protocol.state.Attestation;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Verifier;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A network of full size with real keys, on which nothing runs. */
public final class SampleGenesis {
    public static final Verifier VERIFIER = new Verifier(with(Capacity.standard(1, 60)), Ed25519.SCHEME);
    public static final Genesis GENESIS = VERIFIER.genesis();

    private static final Keyring KEYS = Keyring.of(signer("farmer").publicKey());

    private SampleGenesis() {}

    public static Signer signer(String name) {
        return Ed25519.SCHEME.signer(HashDomain.LEAF.hash(out -> out.text(name)).encode());
    }

    public static TransactionBody transfer(long amount, List<Signer> signers) {
        return new TransactionBody(
                TransactionBody.networkTag(GENESIS),
                TransactionId.at(System.currentTimeMillis(), new SplittableRandom(amount)),
                0,
                signers.stream().map(Signer::publicKey).toList(),
                List.of(new Operation.Transfer(0, 1, amount)),
                Bytes.wrap("wheat".getBytes(StandardCharsets.UTF_8)));
    }

    static Account account(long number, long balance) {
        return new Account(number, 0, new AssetId(0, "USD"), AccountStatus.OPEN, false, KEYS, balance, 0, Hash.ZERO);
    }

    /** For code that takes its readings as verified. */
    public static Seal unsignedSeal(long height, StateSummary state) {
        var unsigned = new CommitteeSignatures(List.of());
        return new Seal(
                new Attestation(height, Hash.ZERO, 0, state.root(), Hash.ZERO),
                unsigned,
                new VoteCertificate(Vote.toFinalize(height, Hash.ZERO), unsigned),
                state);
    }

    public static Genesis with(Capacity capacity) {
        return new Genesis(
                "sample",
                0,
                Timing.STANDARD,
                capacity,
                IntStream.range(0, capacity.reservations().size())
                        .mapToObj(index -> index == 0 ? "" : " " + index)
                        .map(suffix -> new Member(
                                "member" + suffix, signer("client" + suffix).publicKey()))
                        .toList(),
                List.of(committee(Layer.ORDERING, 31), committee(Layer.STORAGE, 60), committee(Layer.EXECUTION, 13)),
                new OpeningAccountsDigest(2, Hash.ZERO));
    }

    private static Committee committee(Layer layer, int size) {
        return new Committee(
                layer,
                IntStream.range(0, size)
                        .mapToObj(
                                index -> new Seat(0, signer(layer + ":" + index).publicKey(), "127.0.0.1", 1))
                        .toList());
    }
}

package granary.localnet;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Derives every key of a local network from one secret. A real network's members each make and keep their own. */
public final class DemoKeys {
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(DemoKeys::newSha256);

    private final byte[] secret;
    private final NetworkPlan.Signing signing;

    public DemoKeys(byte[] secret, NetworkPlan.Signing signing) {
        this.secret = secret.clone();
        this.signing = signing;
    }

    public static int memberOf(long account) {
        return Math.floorMod(account, NetworkPlan.MEMBERS);
    }

    /** Any number has a key, whether or not it is an account. Its public half is slow to derive, so keep the signer. */
    public Signer account(long number) {
        return Ed25519.SCHEME.signer(accountSeed(number));
    }

    /** Returns the signer faster, for a caller that has the public key from the opening accounts. */
    public Signer account(long number, PublicKey known) {
        return Ed25519.SCHEME.signer(accountSeed(number), known);
    }

    /** Returns the key with which a member's clients first connect. */
    public Signer memberClient(int member) {
        return Ed25519.SCHEME.signer(clientSeed(member));
    }

    /** Returns the client key that the charter of that epoch gives the member, if it gives it one. */
    Signer laterClient(int member, long epoch) {
        return Ed25519.SCHEME.signer(seed("client from epoch " + epoch, member));
    }

    public byte[] clientSeed(int member) {
        return seed("client", member);
    }

    /** Returns the governance key of a member that was founded or admitted by release 0.5 or later. */
    public Signer governance(int member) {
        return Ed25519.SCHEME.signer(governanceSeed(member));
    }

    public byte[] governanceSeed(int member) {
        return seed("governance", member);
    }

    /** Returns a new member with its first keys. */
    Member member(int number, String name) {
        return new Member(
                name, memberClient(number).publicKey(), governance(number).publicKey());
    }

    public Signer node(NodeId node) {
        return Ed25519.SCHEME.signer(nodeSeed(node));
    }

    public byte[] nodeSeed(NodeId node) {
        return seed(node.layer().toString(), node.index());
    }

    public byte[] accountSeed(long number) {
        return switch (signing) {
            case EACH -> seed("account", number);
            case SHARED -> seed("member", memberOf(number));
        };
    }

    private byte[] seed(String purpose, long number) {
        return SHA_256.get()
                .digest(new LayoutWriter().raw(secret).text(purpose).i64(number).toArray());
    }

    private static MessageDigest newSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("this Java has no SHA-256", e);
        }
    }

    /** Returns the member's client key in that epoch, unless it has none, or one that was not derived. */
    Optional<Signer> clientIn(Epoch epoch, int member) {
        if (!epoch.hasClientKey(member)) {
            return Optional.empty();
        }
        PublicKey present = epoch.keyOf(new MemberId(member));
        return Stream.concat(
                        Stream.of(memberClient(member)),
                        epoch.history().reversed().stream().map(since -> laterClient(member, since.number())))
                .filter(key -> key.publicKey().equals(present))
                .findFirst();
    }

    /** Signs with each governance key of that epoch that is a demo key. */
    public <D> D signedByAll(Epoch epoch, D draft, BiFunction<D, Signer, D> signing) {
        D signed = draft;
        for (int member = 0; member < epoch.members().size(); member++) {
            Signer key = epoch.members().get(member).governsByClientKey()
                    ? clientIn(epoch, member).orElse(null)
                    : governance(member);
            if (key != null && epoch.members().get(member).governanceKey().equals(key.publicKey())) {
                signed = signing.apply(signed, key);
            }
        }
        return signed;
    }
}

import granary.localnet.LocalNetwork;
import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Signable;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.References;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/**
 * Has a local network of 0.2.0 order a batch with one transfer that claims a payment key. That release finds the batch
 * void. The transfer is otherwise sound, so a later release that ran it would move money and arrive at another root.
 * This program is built on the classes of 0.2.0, and so lays the claim out by hand.
 */
final class VoidBatch {
    private static final int MEMBER = 33;
    private static final int CLAIM_OPERATION = 11;
    private static final byte CLAIM_SIGNATURE = 11;
    private static final int LOG_OF_REQUESTS = 0;

    public static void main(String[] args) throws InterruptedException {
        try (LocalNetwork network = LocalNetwork.open(Path.of(args[0]));
                var runtime = new ClientRuntime(1)) {
            Genesis genesis = network.genesis();
            Signer member = network.keys().memberClient(MEMBER);
            long cutMillis = System.currentTimeMillis() - 1000;
            byte[] batch = BatchBytes.join(
                    List.of(claimedTransfer(genesis, network.keys().account(MEMBER), member, cutMillis)));
            BatchCode code = new Verifier(genesis, Ed25519.SCHEME).batches().code();
            BatchCode.Coded coded = code.encode(batch);
            long expiryMillis = cutMillis + genesis.timing().batchLifetimeMillis();
            var header = new BatchHeader(new MemberId(MEMBER), batch.length, 1, coded.root(), cutMillis, expiryMillis);
            var signed = new SignedHeader(header, member.sign(genesis.bytesToSign(SignedHeader.cut(header.id()))));
            runtime.host(
                    genesis,
                    member,
                    node -> node.layer() == Layer.STORAGE,
                    host -> new Sender(host, code, coded, signed));
            Thread.sleep(Duration.ofSeconds(4));
        }
    }

    private static Bytes claimedTransfer(Genesis genesis, Signer account, Signer member, long nowMillis) {
        var out = new LayoutWriter();
        out.i32(TransactionBody.networkTag(genesis)).put(TransactionId.at(nowMillis, new Random())).i64(MEMBER);
        out.u8(1).put(account.publicKey());
        out.u8(2).put(new Operation.Transfer(MEMBER, MEMBER + 1, 1000));
        out.u8(CLAIM_OPERATION).u16(MEMBER).u8(LOG_OF_REQUESTS).put(member.publicKey()).i64(nowMillis);
        // One key, a fingerprint and no detail.
        out.u8(1).i64(1).i64(2).i64(3).i64(4).u8(0);
        References.write(out, "a claim before its time");
        byte[] body = out.u16(0).toArray();

        List<Hash> hashes = List.of(HashDomain.LEAF.hash(body));
        var tree = new MerkleTree(hashes);
        byte[] claim = genesis.bytesToSign(new Signable.About(Signable.Kind.TRANSACTIONS, tree.root()));
        claim[0] = CLAIM_SIGNATURE;
        return Bytes.wrap(new LayoutWriter()
                .raw(body)
                .put(Authorisation.sign(genesis, account, hashes).getFirst())
                .put(new Authorisation(member.sign(claim), 0, 1, tree.path(0)))
                .toArray());
    }

    private record Sender(Host host, BatchCode code, BatchCode.Coded coded, SignedHeader signed) implements Machine {
        @Override
        public void start() {}

        @Override
        public void connected(Peer peer) {
            int piece = code.pieceOf(((NodeId) peer).index(), signed.header().id());
            host.network().send(peer, new StorageMessage.Store(signed, coded.pieces().get(piece)));
        }

        @Override
        public void receive(Peer sender, Message message) {}
    }
}

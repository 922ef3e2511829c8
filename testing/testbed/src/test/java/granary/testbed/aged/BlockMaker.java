package granary.testbed.aged;

import granary.execution.ledger.PackedTransactions;
import granary.localnet.DemoKeys;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signable;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes what blocks hold, with every signature true, so that an audit accepts them. Many threads may use it. */
final class BlockMaker {
    private static final int TRANSFER_BYTES = 500;

    record Contents(
            long timeMillis,
            AvailabilityCertificate certificate,
            List<PackedTransactions> batches,
            Map<BatchHeader, List<Piece>> pieces) {}

    private final Genesis genesis;
    private final BatchCode code;
    private final int accounts;
    private final List<Signer> members;
    private final Map<NodeId, Signer> nodes = new HashMap<>();
    private final Bytes padding;

    /** Each of the network's members must have one key for all its accounts. */
    BlockMaker(LocalNetwork network) {
        genesis = network.genesis();
        code = new BatchCode(genesis);
        accounts = network.plan().accounts();
        members = IntStream.range(0, NetworkPlan.MEMBERS)
                .mapToObj(network.keys()::account)
                .toList();
        network.nodes().forEach(node -> nodes.put(node, network.keys().node(node)));
        padding = Bytes.wrap(
                new byte[TRANSFER_BYTES - transfer(0, Bytes.EMPTY).bytes().length()]);
    }

    /** The transfers are dealt among the dispersers. */
    Contents contents(long timeMillis, int transfers) {
        var headers = new ArrayList<SignedHeader>();
        var batches = new ArrayList<PackedTransactions>();
        var pieces = new HashMap<BatchHeader, List<Piece>>();
        int lanes = Math.min(transfers, genesis.dispersers().size());
        for (int lane = 0; lane < lanes; lane++) {
            List<Transaction> batch = Stream.generate(() -> transfer(timeMillis, padding))
                    .limit((transfers + lane) / lanes)
                    .toList();
            byte[] bytes =
                    BatchBytes.join(batch.stream().map(Transaction::bytes).toList());
            BatchCode.Coded coded = code.encode(bytes);
            NodeId disperser = genesis.dispersers().get(lane);
            var header = new BatchHeader(
                    disperser,
                    bytes.length,
                    batch.size(),
                    coded.root(),
                    timeMillis,
                    timeMillis + genesis.timing().batchLifetimeMillis());
            headers.add(new SignedHeader(
                    header, nodes.get(disperser).sign(genesis.bytesToSign(SignedHeader.cut(header.id())))));
            batches.add(PackedTransactions.of(batch));
            pieces.put(header, coded.pieces());
        }
        return new Contents(
                timeMillis, lanes == 0 ? AvailabilityCertificate.EMPTY : certificate(headers), batches, pieces);
    }

    VoteCertificate finalization(Block block) {
        Vote vote = Vote.toFinalize(block.header().view(), block.digest());
        return new VoteCertificate(vote, byQuorum(genesis.ordering(), vote));
    }

    private AvailabilityCertificate certificate(List<SignedHeader> headers) {
        Signable held = Acknowledgement.held(
                headers.stream().map(signed -> signed.header().id()).toList());
        var all = new AvailabilityCertificate.Group(
                IntStream.range(0, headers.size()).boxed().toList(), byQuorum(genesis.storage(), held));
        return new AvailabilityCertificate(headers, List.of(), List.of(all));
    }

    private CommitteeSignatures byQuorum(Committee committee, Signable statement) {
        byte[] message = genesis.bytesToSign(statement);
        return new CommitteeSignatures(committee.nodes().stream()
                .limit(committee.quorum())
                .map(node -> new CommitteeSignatures.Entry(
                        node.index(), nodes.get(node).sign(message)))
                .toList());
    }

    private Transaction transfer(long timeMillis, Bytes memo) {
        var random = ThreadLocalRandom.current();
        int from = random.nextInt(accounts);
        var transfer =
                new Operation.Transfer(from, (from + random.nextInt(1, accounts)) % accounts, random.nextInt(1, 1000));
        Signer payer = members.get(DemoKeys.memberOf(from));
        return Transaction.signAlone(
                genesis,
                TransactionBody.transfer(
                        genesis, TransactionId.at(timeMillis, random), payer.publicKey(), transfer, memo),
                payer);
    }
}

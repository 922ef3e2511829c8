package granary.protocol.wire;

import static granary.protocol.wire.ProtobufFields.pack;
import static granary.protocol.wire.ProtobufFields.packAll;
import static granary.protocol.wire.ProtobufFields.unpack;
import static granary.protocol.wire.ProtobufFields.unpackAll;

import com.google.protobuf.ByteString;
import granary.protocol.codec.MalformedException;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.Absent;
import granary.protocol.message.ClientMessage.BlockResults;
import granary.protocol.message.ClientMessage.Chain;
import granary.protocol.message.ClientMessage.ChainRequest;
import granary.protocol.message.ClientMessage.Displaced;
import granary.protocol.message.ClientMessage.Feed;
import granary.protocol.message.ClientMessage.FeedRequest;
import granary.protocol.message.ClientMessage.Found;
import granary.protocol.message.ClientMessage.KeyLogRequest;
import granary.protocol.message.ClientMessage.KeyUses;
import granary.protocol.message.ClientMessage.Leaves;
import granary.protocol.message.ClientMessage.LeavesRequest;
import granary.protocol.message.ClientMessage.ListRequest;
import granary.protocol.message.ClientMessage.Listed;
import granary.protocol.message.ClientMessage.Lookup;
import granary.protocol.message.ClientMessage.NotIndexed;
import granary.protocol.message.ClientMessage.Outcomes;
import granary.protocol.message.ClientMessage.Read;
import granary.protocol.message.ClientMessage.Refusals;
import granary.protocol.message.ClientMessage.RefusalsRequest;
import granary.protocol.message.ClientMessage.Span;
import granary.protocol.message.ClientMessage.SpanRequest;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ClientMessage.SubmitReply;
import granary.protocol.message.ClientMessage.Transactions;
import granary.protocol.message.ClientMessage.TransactionsRequest;
import granary.protocol.message.ClientMessage.Watch;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Absence;
import granary.protocol.state.Displacement;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.state.Seal;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.EntryChainQuery;
import granary.protocol.statement.EntrySpan;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.wire.generated.ClientProto.Client;
import java.util.List;

/** Converts a {@link ClientMessage} to and from Protobuf. */
final class ClientWire {
    private ClientWire() {}

    static Client.Builder encode(ClientMessage message) {
        Client.Builder out = Client.newBuilder();
        return switch (message) {
            case SubmitReply(var intent, var parcels, var lanes, var backlogged) ->
                out.setSubmitReply(Client.SubmitReply.newBuilder()
                        .setIntent(intent.ordinal())
                        .setLanes(lanes)
                        .setBacklogged(backlogged)
                        .addAllParcels(parcels));
            case Submit(var parcel, var transactions) ->
                out.setSubmit(Client.Submit.newBuilder()
                        .setParcel(parcel)
                        .addAllTransactions(transactions.stream()
                                .map(ProtobufFields::packBytes)
                                .toList()));
            case Watch(var keys) -> out.setWatch(Client.Watch.newBuilder().addAllKeys(packAll(keys)));
            case Outcomes(var seal, var blocks) ->
                out.setOutcomes(Client.Outcomes.newBuilder()
                        .setSeal(pack(seal))
                        .addAllBlocks(
                                blocks.stream().map(ClientWire::encodeBlock).toList()));
            case Absent(var absence) -> out.setAbsent(pack(absence));
            case Displaced(var displacement) -> out.setDisplaced(pack(displacement));
            case FeedRequest(var request, var member, var cursor, var floorHeight, var waitMillis) ->
                out.setFeedRequest(Client.FeedRequest.newBuilder()
                        .setRequest(request)
                        .setMember(member)
                        .setCursor(cursor)
                        .setFloorHeight(floorHeight)
                        .setWaitMillis(waitMillis));
            case Feed(var request, var page) ->
                out.setFeed(Client.Page.newBuilder().setRequest(request).setPage(pack(page)));
            case ChainRequest(var request, var query, var floorHeight) ->
                out.setChainRequest(Client.ChainRequest.newBuilder()
                        .setRequest(request)
                        .setQuery(pack(query))
                        .setFloorHeight(floorHeight));
            case Chain(var request, var page) ->
                out.setChain(Client.Page.newBuilder().setRequest(request).setPage(pack(page)));
            case KeyLogRequest(var request, var log, var from, var floorHeight, var waitMillis) ->
                out.setKeyLogRequest(Client.KeyLogRequest.newBuilder()
                        .setRequest(request)
                        .setLog(pack(log))
                        .setFrom(from)
                        .setFloorHeight(floorHeight)
                        .setWaitMillis(waitMillis));
            case KeyUses(var request, var head, var page) ->
                out.setKeyUses(Client.KeyUses.newBuilder()
                        .setRequest(request)
                        .setHead(pack(head))
                        .setPage(pack(page)));
            case SpanRequest request -> out.setSpanRequest(ListWire.encode(request));
            case Span(var request, var span) ->
                out.setSpan(Client.Page.newBuilder().setRequest(request).setPage(pack(span)));
            case ListRequest request -> out.setListRequest(ListWire.encode(request));
            case Listed listed -> out.setListed(ListWire.encode(listed));
            case LeavesRequest request -> out.setLeavesRequest(ListWire.encode(request));
            case Leaves leaves -> out.setLeaves(ListWire.encode(leaves));
            case TransactionsRequest(var height, var keys) ->
                out.setTransactionsRequest(Client.TransactionsRequest.newBuilder()
                        .setHeight(height)
                        .addAllKeys(ProtobufFields.packAll(keys)));
            case Transactions(var transactions) ->
                out.setTransactions(Client.Transactions.newBuilder()
                        .addAllTransactions(transactions.stream()
                                .map(ProtobufFields::packBytes)
                                .toList()));
            case NotIndexed(var request) -> out.setNotIndexed(request);
            case RefusalsRequest(var request, var query) ->
                out.setRefusalsRequest(
                        Client.RefusalsRequest.newBuilder().setRequest(request).setQuery(pack(query)));
            case Refusals(var request, var page) ->
                out.setRefusals(Client.Page.newBuilder().setRequest(request).setPage(pack(page)));
            case Read(var request, var range, var floorHeight) ->
                out.setRead(Client.Read.newBuilder()
                        .setRequest(request)
                        .setRange(pack(range))
                        .setFloorHeight(floorHeight));
            case Lookup(var request, var key, var floorHeight) ->
                out.setLookup(Client.Lookup.newBuilder()
                        .setRequest(request)
                        .setKey(pack(key))
                        .setFloorHeight(floorHeight));
            case Found(var request, var seal, var records) ->
                out.setFound(Client.Found.newBuilder()
                        .setRequest(request)
                        .setSeal(pack(seal))
                        .setRecords(pack(records)));
        };
    }

    static ClientMessage decode(Client in) {
        return switch (in.getKindCase()) {
            case SUBMIT ->
                new Submit(
                        in.getSubmit().getParcel(),
                        bounded(in.getSubmit().getTransactionsList()).stream()
                                .map(ProtobufFields::unpackBytes)
                                .toList());
            case SUBMIT_REPLY ->
                new SubmitReply(
                        intentOf(in.getSubmitReply().getIntent()),
                        in.getSubmitReply().getParcelsList(),
                        in.getSubmitReply().getLanes(),
                        in.getSubmitReply().getBacklogged());
            case WATCH -> new Watch(unpackAll(bounded(in.getWatch().getKeysList()), TransactionKey::read));
            case OUTCOMES ->
                new Outcomes(
                        unpack(in.getOutcomes().getSeal(), Seal::read),
                        in.getOutcomes().getBlocksList().stream()
                                .map(ClientWire::decodeBlock)
                                .toList());
            case ABSENT -> new Absent(unpack(in.getAbsent(), Absence::readSigned));
            case DISPLACED -> new Displaced(unpack(in.getDisplaced(), Displacement::readSigned));
            case FEED_REQUEST -> decodeFeedRequest(in.getFeedRequest());
            case FEED -> new Feed(in.getFeed().getRequest(), unpack(in.getFeed().getPage(), FeedPage::read));
            case CHAIN_REQUEST ->
                new ChainRequest(
                        in.getChainRequest().getRequest(),
                        unpack(in.getChainRequest().getQuery(), EntryChainQuery::read),
                        in.getChainRequest().getFloorHeight());
            case CHAIN ->
                new Chain(in.getChain().getRequest(), unpack(in.getChain().getPage(), EntryChainPage::read));
            case KEY_LOG_REQUEST -> decodeKeyLogRequest(in.getKeyLogRequest());
            case KEY_USES -> decodeKeyUses(in.getKeyUses());
            case SPAN_REQUEST -> ListWire.decode(in.getSpanRequest());
            case SPAN -> new Span(in.getSpan().getRequest(), unpack(in.getSpan().getPage(), EntrySpan::read));
            case LIST_REQUEST -> ListWire.decode(in.getListRequest());
            case LISTED -> ListWire.decode(in.getListed());
            case LEAVES_REQUEST -> ListWire.decode(in.getLeavesRequest());
            case LEAVES -> ListWire.decode(in.getLeaves());
            case TRANSACTIONS_REQUEST ->
                new TransactionsRequest(
                        in.getTransactionsRequest().getHeight(),
                        ProtobufFields.unpackAll(in.getTransactionsRequest().getKeysList(), TransactionKey::read));
            case TRANSACTIONS ->
                new Transactions(in.getTransactions().getTransactionsList().stream()
                        .map(ProtobufFields::unpackBytes)
                        .toList());
            case NOT_INDEXED -> new NotIndexed(in.getNotIndexed());
            case REFUSALS_REQUEST ->
                new RefusalsRequest(
                        in.getRefusalsRequest().getRequest(),
                        unpack(in.getRefusalsRequest().getQuery(), RefusalQuery::read));
            case REFUSALS ->
                new Refusals(
                        in.getRefusals().getRequest(), unpack(in.getRefusals().getPage(), RefusalPage::read));
            case READ ->
                new Read(
                        in.getRead().getRequest(),
                        unpack(in.getRead().getRange(), LeafRange::read),
                        in.getRead().getFloorHeight());
            case LOOKUP ->
                new Lookup(
                        in.getLookup().getRequest(),
                        unpack(in.getLookup().getKey(), RecordKey::read),
                        in.getLookup().getFloorHeight());
            case FOUND ->
                new Found(
                        in.getFound().getRequest(),
                        unpack(in.getFound().getSeal(), Seal::read),
                        unpack(in.getFound().getRecords(), ProvenRecords::read));
            case KIND_NOT_SET -> throw ProtobufFields.unknownKind();
        };
    }

    private static ClientMessage decodeFeedRequest(Client.FeedRequest in) {
        return new FeedRequest(
                in.getRequest(), in.getMember(), in.getCursor(), in.getFloorHeight(), in.getWaitMillis());
    }

    private static ClientMessage decodeKeyLogRequest(Client.KeyLogRequest in) {
        RecordKey.OfKeyLog log = unpack(in.getLog(), RecordKey.OfKeyLog::read);
        return new KeyLogRequest(in.getRequest(), log, in.getFrom(), in.getFloorHeight(), in.getWaitMillis());
    }

    private static ClientMessage decodeKeyUses(Client.KeyUses in) {
        return new KeyUses(
                in.getRequest(), unpack(in.getHead(), RecordProof::read), unpack(in.getPage(), KeyLogPage::read));
    }

    private static Client.BlockResults encodeBlock(BlockResults block) {
        return Client.BlockResults.newBuilder()
                .setBlock(pack(block.block()))
                .addAllResults(SharedPaths.pack(block.results()))
                .build();
    }

    private static BlockResults decodeBlock(Client.BlockResults in) {
        return new BlockResults(unpack(in.getBlock(), ProvenBlock::read), SharedPaths.unpack(in.getResultsList()));
    }

    private static List<ByteString> bounded(List<ByteString> items) {
        MalformedException.require(items.size() <= ClientMessage.MAX_ITEMS, "a request has too many items");
        return items;
    }

    private static SubmitReply.Intent intentOf(int number) {
        SubmitReply.Intent[] all = SubmitReply.Intent.values();
        MalformedException.require(number >= 0 && number < all.length, "a reply has an unknown intent");
        return all[number];
    }
}

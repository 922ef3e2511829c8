package granary.testbed.fuzz;

import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Vote;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.protocol.wire.Wire;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sets each field of a message to its extremes in turn, however deep it lies. Edits of bytes would break the hashes and signatures around
 * the field, so these are made anew, as a liar would make them.
 */
final class Extremes {
    private static final List<Long> LONGS =
            List.of(Long.MIN_VALUE, -1L, 0L, 1L, 1L << 31, 1L << 40, (1L << 60) - 1, (1L << 60) + 1, Long.MAX_VALUE);
    private static final List<Integer> INTS = List.of(Integer.MIN_VALUE, -1, 0, 1, 254, 255, 0xffff, Integer.MAX_VALUE);

    private final Epoch epoch;
    private final Signer key;
    private final int seat;

    Extremes(Epoch epoch, Signer key, int seat) {
        this.epoch = epoch;
        this.key = key;
        this.seat = seat;
    }

    /** Returns the variants that a link would decode, as it would decode them. */
    List<Message> of(Message message) {
        return Stream.concat(Stream.of(message), variantsOf(message).map(Message.class::cast))
                .flatMap(variant -> throughTheWire(variant).stream())
                .distinct()
                .toList();
    }

    private static Optional<Message> throughTheWire(Message message) {
        try {
            return Optional.of(Wire.decode(Wire.encode(message)));
        } catch (MalformedException refused) {
            return Optional.empty();
        }
    }

    private Stream<?> variantsOf(@Nullable Object value) {
        return switch (value) {
            case Long _ -> LONGS.stream();
            case Integer _ -> INTS.stream();
            case Boolean flag -> Stream.of(!flag);
            case String _ -> Stream.of("", "%s\n".repeat(1000));
            case Enum<?> constant -> Stream.of(constant.getDeclaringClass().getEnumConstants());
            case Hash _ -> Stream.of(Hash.ZERO);
            case Bytes bytes ->
                Stream.of(Bytes.EMPTY, Bytes.wrap(new byte[bytes.length()]), Bytes.wrap(new byte[1 << 16]));
            case List<?> list -> list.isEmpty() ? Stream.empty() : variantsOfList(list);
            case Record whole -> variantsOfRecord(whole);
            case null, default -> Stream.empty();
        };
    }

    private Stream<?> variantsOfList(List<?> list) {
        return Stream.concat(
                Stream.of(List.of(), Stream.concat(list.stream(), list.stream()).toList()),
                variantsOf(list.getLast())
                        .map(last -> Stream.concat(list.stream().limit(list.size() - 1L), Stream.of(last))
                                .toList()));
    }

    private Stream<?> variantsOfRecord(Record whole) {
        RecordComponent[] components = whole.getClass().getRecordComponents();
        try {
            Constructor<?> constructor = whole.getClass()
                    .getDeclaredConstructor(
                            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
            var values = new Object[components.length];
            for (int i = 0; i < values.length; i++) {
                values[i] = components[i].getAccessor().invoke(whole);
            }
            var variants = new ArrayList<Object>();
            for (int field = 0; field < values.length; field++) {
                var extremes = new ArrayList<@Nullable Object>(
                        variantsOf(values[field]).toList());
                if (components[field].getAnnotatedType().isAnnotationPresent(Nullable.class)) {
                    extremes.add(null);
                }

                for (Object extreme : extremes) {
                    Object[] changed = values.clone();
                    changed[field] = extreme;
                    build(constructor, changed).ifPresent(variants::add);
                }
            }
            return variants.stream();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("a " + whole.getClass().getSimpleName() + " cannot be varied", e);
        }
    }

    private Optional<Object> build(Constructor<?> constructor, Object[] values) throws ReflectiveOperationException {
        try {
            if (constructor.getDeclaringClass() == Block.class && values[3] == null) {
                var header = (BlockHeader) values[0];
                Hash payload = HashDomain.BLOCK_PAYLOAD.hash(
                        out -> out.put((Encodable) values[1]).put((Encodable) values[2]));
                values[0] = new BlockHeader(
                        header.view(),
                        header.height(),
                        header.parentView(),
                        header.parent(),
                        header.timeMillis(),
                        payload);
            }
            return Optional.of(signedAnew(constructor.newInstance(values)));
        } catch (InvocationTargetException | MalformedException refused) {
            return Optional.empty();
        }
    }

    private Object signedAnew(Object value) {
        return switch (value) {
            case Signed<?> signed when isSeat(signed.signer()) -> sign(signed.statement());
            case OrderingMessage.Proposal(Block block, Signed<Vote> vote) ->
                new OrderingMessage.Proposal(
                        block, sign(Vote.toNotarize(vote.statement().view(), block.digest())));
            case SignedHeader signed ->
                new SignedHeader(
                        signed.header(),
                        key.sign(epoch.bytesToSign(
                                SignedHeader.cut(signed.header().id()))));
            case Acknowledgement held
            when isSeat(held.holder()) ->
                new Acknowledgement(
                        held.batches(), seat, key.sign(epoch.bytesToSign(Acknowledgement.held(held.ids()))));
            default -> value;
        };
    }

    /** Any other index is an extreme itself, and stays. */
    private boolean isSeat(int index) {
        return epoch.ordering().has(index);
    }

    private <T extends Signable> Signed<T> sign(T statement) {
        return new Signed<>(statement, seat, key.sign(epoch.bytesToSign(statement)));
    }
}

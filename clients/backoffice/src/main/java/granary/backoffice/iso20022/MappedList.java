package granary.backoffice.iso20022;

import java.util.AbstractList;
import java.util.List;
import java.util.function.Function;

/** A view of a list that makes each item when it is asked for, so that a long report is never held whole. */
public final class MappedList<A, B> extends AbstractList<B> {
    private final List<A> source;
    private final Function<A, B> mapping;

    public MappedList(List<A> source, Function<A, B> mapping) {
        this.source = source;
        this.mapping = mapping;
    }

    @Override
    public B get(int index) {
        return mapping.apply(source.get(index));
    }

    @Override
    public int size() {
        return source.size();
    }
}

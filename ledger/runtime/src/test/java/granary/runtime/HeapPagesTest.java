package granary.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HeapPagesTest {
    private static final long GIB = 1L << 30;
    private static final List<String> MAPPINGS = List.of(
            "100000000-140000000 rw-p 00000000 fe:00 1234                             /some/file",
            "200000000-240000000 ---p 00000000 00:00 0 ",
            "300000000-304000000 rw-p 00000000 00:00 0 ",
            "400000000-440000000 rw-p 00000000 00:00 0 ");

    @Test
    void onlyAnAnonymousWritableMappingOfTheHeapsSizeIsTouched() {
        assertThat(HeapPages.heapIn(MAPPINGS, GIB)).contains(new HeapPages.Range(16 * GIB, 17 * GIB));
        assertThat(HeapPages.heapIn(MAPPINGS, 2 * GIB)).isEmpty();
    }
}

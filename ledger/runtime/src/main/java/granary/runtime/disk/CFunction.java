package granary.runtime.disk;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.util.Optional;

/** A function of the C library. */
public final class CFunction {
    private final Optional<MethodHandle> handle;

    @SuppressWarnings("restricted")
    public CFunction(String name, MemoryLayout result, MemoryLayout... arguments) {
        Linker linker = Linker.nativeLinker();
        handle = linker.defaultLookup()
                .find(name)
                .map(address -> linker.downcallHandle(address, FunctionDescriptor.of(result, arguments)));
    }

    public boolean exists() {
        return handle.isPresent();
    }

    public Object call(Object... arguments) {
        try {
            return handle.orElseThrow().invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C library", e);
        }
    }
}

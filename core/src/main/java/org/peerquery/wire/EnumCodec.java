package org.peerquery.wire;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts between an enum of the model and the Protocol Buffers enum with the same names. */
public final class EnumCodec<M extends Enum<M>, P extends Enum<P>> {
  private final String typeName;
  private final Map<M, P> encodedConstants;
  private final Map<P, M> decodedConstants;

  /** Fails if {@code protoType} lacks a constant of {@code modelType}. */
  public EnumCodec(Class<M> modelType, Class<P> protoType) {
    this(modelType, protoType, Set.of());
  }

  /** The {@code omittedConstants} are never encoded. */
  public EnumCodec(Class<M> modelType, Class<P> protoType, Set<M> omittedConstants) {
    typeName = modelType.getSimpleName();
    encodedConstants = new EnumMap<>(modelType);
    decodedConstants = new EnumMap<>(protoType);
    for (M constant : modelType.getEnumConstants()) {
      if (omittedConstants.contains(constant)) {
        continue;
      }
      P encoded = Enum.valueOf(protoType, constant.name());
      encodedConstants.put(constant, encoded);
      decodedConstants.put(encoded, constant);
    }
  }

  public P encodeConstant(M constant) {
    return Objects.requireNonNull(encodedConstants.get(constant));
  }

  public M decodeConstant(P encoded) {
    M constant = findConstant(encoded);
    if (constant == null) {
      throw Messages.createUnknownError(typeName);
    }
    return constant;
  }

  /** Returns null for a constant of a newer release. */
  public @Nullable M findConstant(P encoded) {
    return decodedConstants.get(encoded);
  }
}

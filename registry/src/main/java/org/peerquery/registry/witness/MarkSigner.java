package org.peerquery.registry.witness;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.peerquery.proto.RegistryProto;
import org.peerquery.proto.WitnessProto;
import org.peerquery.security.Identity;

/**
 * Signs a voter's marks and join receipts, so that their holder can withhold one but not forge one.
 * Thread-safe.
 */
public final class MarkSigner {
  private static final String ALGORITHM = "HmacSHA256";

  /** No encoded mark starts with a zero byte, so neither signature can pass as the other. */
  private static final ByteString RECEIPT_PREFIX = ByteString.copyFrom(new byte[1]);

  private final SecretKeySpec key;

  /** Only the voter verifies its marks, so a symmetric signature under its private key suffices. */
  public MarkSigner(Identity identity) {
    key = new SecretKeySpec(identity.getPrivateKey().getEncoded(), ALGORITHM);
  }

  WitnessProto.SignedMark signMark(Mark mark) {
    ByteString payload = mark.encodeMark();
    return WitnessProto.SignedMark.newBuilder()
        .setMark(payload)
        .setSignature(ByteString.copyFrom(computeSignature(payload)))
        .build();
  }

  /** Returns {@link Mark#NONE} unless this key signed {@code signed}. */
  Mark verifyMark(WitnessProto.SignedMark signed) {
    return MessageDigest.isEqual(
            computeSignature(signed.getMark()), signed.getSignature().toByteArray())
        ? Mark.decodeMark(signed.getMark())
        : Mark.NONE;
  }

  public RegistryProto.JoinReceipt signReceipt(
      RegistryProto.VersionStamp applied, ByteString salt) {
    return RegistryProto.JoinReceipt.newBuilder()
        .setApplied(applied)
        .setSignature(
            ByteString.copyFrom(
                computeSignature(RECEIPT_PREFIX.concat(salt).concat(applied.toByteString()))))
        .build();
  }

  /** Returns whether this key signed {@code receipt} with {@code salt}. */
  public boolean verifyReceipt(RegistryProto.JoinReceipt receipt, ByteString salt) {
    return MessageDigest.isEqual(
        signReceipt(receipt.getApplied(), salt).getSignature().toByteArray(),
        receipt.getSignature().toByteArray());
  }

  private byte[] computeSignature(ByteString payload) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      return mac.doFinal(payload.toByteArray());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK provides " + ALGORITHM, e);
    }
  }
}

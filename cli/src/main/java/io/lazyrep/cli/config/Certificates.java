package io.lazyrep.cli.config;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.transport.TlsFiles;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A private certificate authority for the nodes of one cluster. */
public final class Certificates {
  private static final Duration VALIDITY = Duration.ofDays(3650);

  /** Tolerates machines whose clocks are behind. */
  private static final Duration BACKDATING = Duration.ofDays(1);

  private final TlsFiles files;
  private final List<Path> writtenFiles = new ArrayList<>();

  private Certificates(TlsFiles files) {
    this.files = files;
  }

  /**
   * Creates the authority and the node certificates that do not exist yet, and returns their files.
   *
   * @param clientNames further names by which clients reach the dispatchers
   */
  public static List<Path> createMissing(
      ClusterConfig cluster, TlsFiles files, List<String> clientNames) throws IOException {
    Files.createDirectories(files.directory());
    Certificates certificates = new Certificates(files);
    try {
      if (!Files.exists(files.getAuthorityCertificate())) {
        certificates.createAuthority(cluster.clusterId());
      }
      for (NodeConfig node : cluster.nodes()) {
        if (!Files.exists(files.getCertificate(node.id()))) {
          certificates.issue(node, node.role() == Role.DISPATCHER ? clientNames : List.of());
        }
      }
    } catch (GeneralSecurityException | OperatorCreationException exception) {
      throw new CommandException("cannot create a certificate: " + exception, exception);
    }
    return certificates.writtenFiles;
  }

  private void createAuthority(String clusterId)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = generateKeys();
    X500Name name = new X500Name("CN=lazyrep cluster " + clusterId);
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keys)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    write(
        sign(builder, keys.getPrivate()),
        files.getAuthorityCertificate(),
        keys,
        files.getAuthorityKey());
  }

  private void issue(NodeConfig node, List<String> extraNames)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    X509CertificateHolder authority =
        readPem(files.getAuthorityCertificate(), X509CertificateHolder.class);
    PrivateKey authorityKey =
        new JcaPEMKeyConverter()
            .getPrivateKey(readPem(files.getAuthorityKey(), PrivateKeyInfo.class));
    GeneralName[] names =
        Stream.concat(Stream.of(node.host()), extraNames.stream())
            .map(Certificates::createName)
            .toArray(GeneralName[]::new);
    KeyPair keys = generateKeys();
    X509v3CertificateBuilder builder =
        createBuilder(authority.getSubject(), new X500Name("CN=" + node.id()), keys)
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    write(
        sign(builder, authorityKey),
        files.getCertificate(node.id()),
        keys,
        files.getKey(node.id()));
  }

  private static GeneralName createName(String host) {
    boolean isAddress = NetUtil.createByteArrayFromIpAddressString(host) != null;
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, KeyPair keys)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(VALIDITY)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder builder, PrivateKey key)
      throws OperatorCreationException {
    return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
  }

  /** The certificate is written last, because its existence marks the pair as complete. */
  private void write(
      X509CertificateHolder certificate, Path certificateFile, KeyPair keys, Path keyFile)
      throws IOException {
    TextFiles.writeSecret(keyFile, formatPem(new JcaPKCS8Generator(keys.getPrivate(), null)));
    TextFiles.write(certificateFile, formatPem(certificate));
    writtenFiles.addAll(List.of(certificateFile, keyFile));
  }

  private static String formatPem(Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    return text.toString();
  }

  private static <T> T readPem(Path file, Class<T> type) throws IOException {
    try (PEMParser parser = new PEMParser(new StringReader(TextFiles.read(file)))) {
      Object content = parser.readObject();
      if (!type.isInstance(content)) {
        throw new CommandException(file + " is not a file that 'lazyrep certificates' wrote");
      }
      return type.cast(content);
    }
  }
}

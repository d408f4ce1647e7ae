<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lazyrep</groupId>
    <artifactId>lazyrep-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>lazyrep-pgwire</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.lazyrep</groupId>
      <artifactId>lazyrep-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-base</artifactId>
    </dependency>
    <dependency>
      <groupId>com.ongres.scram</groupId>
      <artifactId>scram-common</artifactId>
      <version>3.4</version>
    </dependency>
  </dependencies>
</project>

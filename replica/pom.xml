<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lazyrep</groupId>
    <artifactId>lazyrep-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>lazyrep-replica</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.lazyrep</groupId>
      <artifactId>lazyrep-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.lazyrep</groupId>
      <artifactId>lazyrep-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lazyrep</groupId>
      <artifactId>lazyrep-core</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>

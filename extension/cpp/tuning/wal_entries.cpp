#include "tuning/wal_entries.hpp"

#include "duckdb/catalog/duck_catalog.hpp"
#include "duckdb/common/checksum.hpp"
#include "duckdb/common/encryption_functions.hpp"
#include "duckdb/common/encryption_key_manager.hpp"
#include "duckdb/common/serializer/binary_deserializer.hpp"
#include "duckdb/common/serializer/memory_stream.hpp"
#include "duckdb/storage/storage_manager.hpp"

namespace pailfs {
namespace {

constexpr idx_t PLAIN_WAL_VERSION = 2;
constexpr idx_t ENCRYPTED_WAL_VERSION = 3;

idx_t ReadWalVersion(BufferedFileReader &reader) {
	BinaryDeserializer header(reader);
	header.Begin();
	header.ReadProperty<WALType>(100, "wal_type");
	auto version = header.ReadProperty<idx_t>(101, "version");
	header.ReadPropertyWithDefault<vector<uint8_t>>(102, "db_identifier");
	header.ReadPropertyWithDefault<idx_t>(103, "checkpoint_iteration");
	header.End();
	return version;
}

} // namespace

WalEntries::WalEntries(AttachedDatabase &database, const string &path)
    : database(database), is_encrypted(database.GetStorageManager().IsEncrypted()) {
	auto &file_system = FileSystem::Get(database);
	auto file = file_system.OpenFile(path, FileFlags::FILE_FLAGS_READ | FileFlags::FILE_FLAGS_NULL_IF_NOT_EXISTS);
	if (!file) {
		return;
	}
	file_reader = std::make_unique<BufferedFileReader>(file_system, std::move(file));
	try {
		if (ReadWalVersion(*file_reader) != (is_encrypted ? ENCRYPTED_WAL_VERSION : PLAIN_WAL_VERSION)) {
			file_reader.reset();
		}
	} catch (SerializationException &) {
		file_reader.reset();
	}
}

void WalEntries::ReadEntry(BufferedFileReader &reader) {
	auto size = reader.Read<uint64_t>();
	if (size > reader.FileSize() - reader.CurrentOffset()) {
		throw SerializationException("a WAL entry of %llu bytes exceeds the file", size);
	}
	entry.resize(sizeof(uint64_t) + size);
	if (!is_encrypted) {
		reader.ReadData(entry.data(), entry.size());
		return;
	}
	auto &storage = database.GetStorageManager();
	EncryptionNonce nonce(storage.GetCipher(), storage.GetEncryptionVersion());
	EncryptionTag tag;
	reader.ReadData(nonce.data(), nonce.size());
	reader.ReadData(entry.data(), entry.size());
	// The replay verifies the tag.
	reader.ReadData(tag.data(), storage.GetCipher() == EncryptionTypes::GCM ? tag.size() : 0);
	auto &instance = database.GetDatabase();
	auto state = instance.GetEncryptionUtil(true)->CreateEncryptionState(make_uniq<EncryptionStateMetadata>(
	    storage.GetCipher(), MainHeader::DEFAULT_ENCRYPTION_KEY_LENGTH, storage.GetEncryptionVersion()));
	auto &key_id = database.GetCatalog().Cast<DuckCatalog>().GetEncryptionKeyId();
	state->InitializeDecryption(nonce, EncryptionKeyManager::Get(instance).GetKey(key_id));
	state->Process(entry.data(), entry.size(), entry.data(), entry.size());
}

bool WalEntries::VisitNextEntry(const std::function<void(WALType, Deserializer &)> &visit) {
	if (!file_reader || file_reader->Finished()) {
		return false;
	}
	try {
		ReadEntry(*file_reader);
		MemoryStream content(entry.data() + sizeof(uint64_t), entry.size() - sizeof(uint64_t));
		if (Checksum(content.GetData(), content.GetCapacity()) != Load<uint64_t>(entry.data())) {
			throw SerializationException("a WAL entry has a wrong checksum");
		}
		BinaryDeserializer fields(content);
		fields.Set<Catalog &>(database.GetCatalog());
		fields.Begin();
		visit(fields.ReadProperty<WALType>(100, "wal_type"), fields);
		return true;
	} catch (SerializationException &) {
		file_reader.reset();
		return false;
	}
}

} // namespace pailfs
